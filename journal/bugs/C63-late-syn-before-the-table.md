# C63: a late SYN displaced an open connection, whose NAT port was then given out again

**How it showed.** Simulator seed 3500048032524. Two TCP connections to one server had the same public port.

**Cause.** A SYN that was held or passed on may not replace an open flow. But that rule looked only at the table at hand.

1. A passes a SYN on to B, and the port is bound back to A at once. B holds the SYN.
2. On A the guest connects that socket anew, through source NAT. The VM then gets a floating IP.
3. Within 700 ms the guest comes to B. That stay is unplaced and has taken no table, but a floating IP needs none. So the old SYN opens a flow.
4. In every later walk that flow displaces the open connection, whose port then counts as free.

**Fix.** A SYN that was passed on opens no translated flow until the walk has ended, or the table has every connection. It waits for that, and the old rule then judges it.

**Test.** `a_syn_that_is_passed_on_displaces_no_connection_that_the_walk_has_yet_to_bring` failed before, and so did the seed in `nor_do_those_that_once_did`.

**Cost.** If the walk takes over 700 ms, the guest has to repeat such a SYN. Those that it sends on its new host do not wait. No format changes.
Of 1,500 focused and restless seeds from 61,000,000, one loses a connection in a restore, with and without this fix and that of C62.

**Tried to break it.** Datagrams and other segments displace nothing, and a plain move delays such a SYN by 10 ms. It must be repeated, even under source NAT, if an earlier host is dead, if the store stops during an unprepared move, or if a guest that has lost state is bound before it comes.
One road was left: a SYN that a filter had handed back waited for the port, and then displaced the connection. Such a SYN is now dropped if the port is not active, so the guest must repeat it.
`a_syn_that_was_handed_back_before_a_move_displaces_no_open_connection` failed before.

**Attacked** again, with a handed-back SYN that waits for config on an active port, and with the guest's own SYN that a lagging host has held since an earlier visit. Both displaced the connection: [B174](B174-late-packets-by-other-roads.md).
