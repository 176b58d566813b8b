# B91: a late segment of a socket's last connection spoilt its next

**How it showed.** Simulator seeds 3500055000875 and 3500055000358 each lost a connection.

**Cause.** A host held a guest's segment during a move. The guest connected that socket anew, and the handshake overtook it. The segment was then released, in the second seed by way of the old host.
It left by the new connection's port, and the flow took its numbers. In the first seed the check for [C60](C60-socket-connected-on-an-island.md) then dropped the guest's segments. In the second the filter for strays dropped the server's.

**Fix.** A segment that was held or passed on must be near its flow's numbers, if that flow has changed in the last 3 s. A late SYN had such a rule already.

**Test.** `a_late_segment_of_a_sockets_last_connection_does_not_spoil_its_next` failed before. Both seeds are clean now.

**Cost.** An honest late segment that is so far off has to be sent again. No format changes.
Of 2,000 restless seeds from 55,000,000 none gave a wrong answer, and 5 lost a connection, where 6 did before. In the new one, 2500055000069, a rightful drop changes the history, and the lost connection has no late segment but its SYN.

**Attacked** with late resets, with and without ACK, before and after the server's answer, and with a segment that a filter hands back. One reset and that segment got through: [B174](B174-late-packets-by-other-roads.md).
