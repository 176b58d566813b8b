# C40: a restore ended connections that a healthy host still held (partly open)

**How it showed.** About 8 in 10,000 seeds of the simulator lost a connection that had met a restore (`broken-by-restore`). Until [C32](C32-simulator-excuses.md) all of those were excused.

**Cause.** The guest had moved, the restore took the move back, and the guest then ran on another device. Its table stayed on a host that config no longer names. Or a handover was not over
when the restore came. Nobody can show that such a table is the latest: under an erased binding the guest may have connected the same socket anew, with another translation.
UDP comes back from the gateways' record. They keep none for TCP.

**Fix.** A TCP connection can prove itself, because a new one has other sequence numbers. When its walk ends, a stay takes a *doubtful* copy of each open TCP flow that it had to leave out,
for whatever reason, unless a tuple is taken. Such a flow passes only a segment that has one number exactly right and the other within 1 MiB. The first from the VM ends the doubt.
One from the server does not, since it may be of a connection that the VM has forgotten. Nor does a frame that was held or passed on. To a SYN from the VM the flow does not exist.

A host whose binding was erased offers its table to the port's host every second, until that has pulled it (`migration/offers.rs`).

The same copies mend most losses without a restore, where the walk met a gap or a dispute, and what was left of [C33](C33-arbiter-without-a-stay.md).

**Test.** `a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections` and `so_does_one_that_goes_to_any_host_and_on_from_there` failed before.
`an_offered_flow_carries_no_other_connection_and_keeps_none_from_its_socket` guards the fix.
A forged FIN hides the VM's own number, so its exact acknowledgement is then enough: `a_forged_fin_does_not_keep_a_connection_from_proving_itself`.
Of 49,500 seeds, 72 lost a connection before, 19 of them in a restore. Of as many others, 44 and 14 did after this and [C31](C31-echo-of-an-old-clock.md)'s second fix.

**Still open.** A host that is not told where the port is cannot offer: it hears no relay, or has no port of the tenant left. One that was frozen before the restore has given up its stay.
A connection that has carried data both ways since the copy fits no more. `even_if_its_last_host_is_not_told_where_the_port_is` is expected to fail.
The simulator's other losses are mostly UDP that two gateways dispute after a boot, and guests that move dozens of times during a cut.

**Cost.** Two new messages, which 0.1.0 ignores, and one datagram a second for each such table, for two hours at most. A dead connection's copy can keep its NAT port from one server until it expires.
A later connection passes for the copy about once in 2^32 segments, if both ends choose their first numbers as RFC 6528 says. [C41](C41-offers-and-doubts.md) has what an attack on this fix found.
