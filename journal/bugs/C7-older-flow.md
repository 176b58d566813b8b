# C7: an older flow took the port of one that the walk could not insert

**How it showed.** A late SYN took a live connection's socket on the new host. The server's segments then reached another socket.

**Cause.** The live flow was refused, which left its public port free for a dead flow from an older table.

**Fix.** A refused flow still bars both its tuples to older tables. The model has the same rule.

**Test.** `an_older_flow_does_not_take_*`.

**Cost.** Those tuples are remembered until the walk ends.
