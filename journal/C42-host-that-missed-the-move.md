# C42: a guest that had run on a host that missed its move got a second translation (partly open)

**How it showed.** Simulator seed 3500043064509. A TCP connection's data left by the public port of an earlier connection of the same socket.

**Cause.** A host keeps its earlier flows when a guest boots, in case the signs of a boot mislead, and it trusted them. That met a move outside the model's assumption `expected-move`.
Nova keeps that by waiting for `network-vif-plugged`. The simulator does not wait, and a user of the API need not.

1. The port is bound to A, which reaches no other agent, and the guest boots there. A keeps a flow from its earlier stay.
2. A move to B is prepared, and the guest resumes there. B and all gateways lag, and still have an old binding on B. So B does not ask A, and connects that flow's socket anew from its spare range.
3. The move is rolled back. A was never asked, so it holds that the move never ran (rule 8). Its table is taken without a word from B.

**Fix.** TCP flows that are kept over a boot are doubtful (rule 10). The seed's connection is now dropped, because the doubtful flow has its socket.
A flow that A opens after the boot needs no doubt: its packets show a gateway the later binding, and B then opens nothing.

Doubting every table from before a change of device beside an abandoned move was built first, and taken out. It lost 109 connections in 21,000 seeds instead of 33, and missed a guest that went on to a third host.

`expected-move` is still assumed. Sequence numbers that [repeat](C41-offers-and-doubts.md) pass the doubt, and UDP cannot be doubted, though B opens none for a resumed guest in its first 191 s.
`nor_does_a_flow_from_before_the_boot_whose_numbers_repeat` and `nor_does_a_udp_socket_get_a_second_translation` show both, and are expected to fail.

**Test.** `a_flow_from_before_a_boot_translates_no_connection_from_a_host_that_missed_a_move` failed before, and so did the seed in `nor_do_those_that_once_did`. `nor_does_a_flow_from_after_the_boot` guards the other case.

**Cost.** If a running guest passes for one that has booted, its TCP through NAT must prove itself, at [register-2](register-2-guest-that-lingers.md)'s price. One that has gone on both ways on another host waits until that host answers. So does a booted guest's reset of a connection from before its boot.
Those 21,000 seeds lose no more connections. No format changes.
