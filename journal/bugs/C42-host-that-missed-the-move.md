# C42: a guest that had run on a host that missed its move got a second translation (partly open)

**How it showed.** Simulator seed 3500043064509. A TCP connection's data left by the public port of an earlier connection of the same socket.

**Cause.** A host keeps its earlier flows when a guest boots, in case the signs of a boot mislead, and it trusted them. That met a move outside the model's assumption `expected-move`.
Nova keeps that by waiting for `network-vif-plugged`. The simulator does not wait, and a user of the API need not.

1. The port is bound to A, which reaches no other agent, and the guest boots there. A keeps a flow from its earlier stay.
2. A move to B is prepared, and the guest resumes there. B and all gateways lag, and still have an old binding on B. So B does not ask A, and connects that flow's socket anew from its spare range.
3. The move is rolled back. A was never asked, so it holds that the move never ran (rule 8). Its table is taken without a word from B.

**Fix.** TCP flows that are kept over a boot are doubtful (rule 10). The seed's connection is now dropped, because the doubtful flow has its socket.
A flow that A opens after the boot seemed to need no doubt, since its packets show a gateway the later binding. But B may use another: see [C60](C60-socket-connected-on-an-island.md).

Doubting every table from before a change of device beside an abandoned move was built first, and taken out. It lost 109 connections in 21,000 seeds instead of 33, and missed a guest that went on to a third host.

That left numbers that [repeat](C41-offers-and-doubts.md), and UDP, which B opens for a resumed guest after 191 s. Both need B to have had an earlier binding, not to be frozen, and not to be refused by every gateway.
So a stay now records whether it is *unfenced*: neither its walk nor the gateways' answers have ruled that out. Only such a table suffers from a move to a former host, pending or abandoned. It is no longer whole,
its datagram flows are doubtful, and numbers prove no TCP flow from before a boot. B's answer, [its pulls](B50-move-back-beside-a-dead-gateway.md) or the gateways' reports mend the first two, and the reports give the guest its translation from B.
The wait of 191 s does not run while the move is pending, and begins with the guest's first frame after the rollback.

A first version lost two and a half times as many connections as before. It barred every doubtful TCP flow, and took a boot's wholeness away in a power cut during a move, which broke promise 5.
So a stay that begins while the move is pending takes no wholeness from an earlier table, but may earn its own in an outage. Restarting the queries of a table that was not whole lost TCP too, since they clear the doubt about a reboot.
And seed 214 lost a new guest's UDP to a gap in the reports. If every gateway answers in a guest's first 180 s, B has had no time to open any, so the table is whole again.

**Still open:** the guest falls back to A while A has not heard of the move, or before the rollback if it had started on A after the move was prepared and A has heard no relay since ([B173](B173-guest-that-started-during-the-move.md)). A cannot tell these apart:

1. B has died, the guest was evacuated to A, a gateway is dead, and the store goes down. The guest is idle for 200 s, and sends a datagram. Promise 5 demands a translation.
2. B is alive but cut off, and A hears no relay. The guest spends those 200 s on B, opens the socket there, and falls back. Any translation is a second one.

Nor can B tell its side from a guest that is resumed from a saved image in an outage. So `expected-move` is still assumed. It also covers a B that forgets its freeze, or a gateway its fence, and then hears no relay.
`not_even_if_neither_host_hears_of_the_move`, `not_even_if_its_host_has_heard_no_relay_since` and, with one lagging gateway, `nor_does_one_whose_move_nobody_hears_of` are expected to fail.

**Test.** `a_flow_from_before_a_boot_translates_no_connection_from_a_host_that_missed_a_move` failed before, and so did the seed in `nor_do_those_that_once_did`. `nor_does_a_flow_from_after_the_boot` guards the other case.
`nor_does_a_udp_socket_get_a_second_translation`, `and_the_gateways_give_its_translation_back` and `nor_does_a_flow_from_before_the_boot_whose_numbers_repeat` failed before the second fix, on six ways back.
`a_move_back_that_is_given_up_beside_one_dead_machine_costs_nothing`, `a_guest_that_has_just_booted_needs_only_an_answer_from_the_gateways` and `a_guest_that_boots_after_a_power_cut_in_a_move_back_opens_flows` guard its cost.

**Cost.** If a running guest passes for one that has booted, its TCP through NAT must prove itself, at [register-2](register-2-guest-that-lingers.md)'s price. One that has gone on both ways on another host waits until that host answers. So does a booted guest's reset of a connection from before its boot.
Those 21,000 seeds lose no more connections.
With the second fix, a guest has no UDP through NAT from when a move to a silent former host is prepared, if a gateway has been silent or has had a gap since its table was made. In 27,000 seeds 33 lose a connection, where 36 did before this and the last fixes of register-2. Seven of the 33 are new.
`Stay` has one more field, which 0.1.0 skips. Its records count as fenced.
