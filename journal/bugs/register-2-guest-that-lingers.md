# register-2: a guest that ran on after its port was bound elsewhere got a second translation (partly open)

**How it showed.** The model assumed `leaves-soon` and `kept-freeze`, and a deployment can break both. Each then happened on the real cores. In both, the port is bound to B
without a prepared move, the guest runs on at A, and neither A nor a gateway hears a relay. Nova never does that, but a user of the API can.

- `leaves-soon`: B cannot reach A, and asks the gateways. One reboots, so its fence is gone. A opens a flow, and B later takes its table for whole.
- `kept-freeze`: A hands over, and then loses its runtime folder. The gateway has no fence, because B had no need to ask. A opens a flow.

**Cause.** B settled what its table has before its guest had come.

**Fix.** Reports make a table whole only once the guest has come, and B then asks again. Until then replies to the reported flows still pass, which is why not asking at all had failed.
And a stay whose guest has yet to come asks the gateways even if it lacks nothing, which fences A off. At first it waited a second with that, and an A that forgot sooner still opened a flow.

Dropping the reported flows when the guest comes was built too, and taken out. The model's full search found two second translations that it caused, each after 78 million states: B had kept
such a flow alive for 191 s, and then trusted a wait that had not counted it.

That left `kept-freeze` if B cannot reach the gateway, or that reboots. So a table that came before the guest is now provisional too. B does not thank A, which therefore keeps it, and walks again when the guest comes.
If A has forgotten, that walk ends at a gap, and the gateways must report. Either one is enough, so an ordinary move beside a dead gateway waits for nothing. A later host inherits no wholeness from a provisional table.

The TCP flows of a provisional table become *doubtful* when the guest comes, or a later host takes them: they pass only a segment that has one number exactly right and the other at most 1 MiB ahead or 16 MiB behind. The second walk clears those that A still has, and the guest's next segment any other that it continues.

At first a flow in its handshake was not doubted. The guest repeated its SYN on A and connected by another port, the server's late answer to the first completed B's flow, and the connection left B by the wrong port.
Now a flow is doubted once the server has answered, and one that has only its SYN takes no answer until the guest repeats that. Leaving those out was tried, and gave their ports to other sockets too soon.
That fix at first forgot the data of a Fast Open SYN, so no answer ever fitted. It also took the guest's ACK of the other answer once in 240 times. That must now be exact, or lag by 64 KiB at most if the server has sent data before it.
And it dropped the server's repeated answer, so a guest whose ACK was lost waited for a greeting forever. That answer now passes, and proves nothing.

Flows of datagrams are now doubtful too, and pass nothing until the second walk or the gateways confirm them, or the table is whole. They stay in the table meanwhile, so the two runs above cannot happen.
Where a table contradicts one, nobody picks. A complete report replaces it. If A and a gateway have both failed, these look the same, and both are dropped:

1. The guest has stayed paused or idle since the handover. B has the only copy of its connections.
2. The guest has run on at A, as above. B's copy is wrong.

A doubtful TCP segment waits up to 500 ms for the second walk, and no numbers prove a flow that a table has contradicted.

**Still open:** TCP whose [numbers repeat](C41-offers-and-doubts.md), if A is silent. The gateways have no record of TCP, so dropping in the second history would end every connection in the first, where only A has died.

If A is silent, the doubt can also end a good connection, whose repeats are all dropped: one that has lost over 16 MiB, or two segments each way, so that no number is exactly right.
A looser rule would pass more wrong ones. As it is, a guest that repeats its own numbers gets the earlier translation about once in 240 times, if the server's are random.

**Test.** `what_the_gateways_have_reported_before_a_guest_came_makes_no_table_whole` and `a_guest_that_runs_on_after_its_host_has_forgotten_a_handover_keeps_its_translation` failed before,
and `it_keeps_its_translation_however_soon_or_late_that_is` with that wait.
The model has the rule `early-reports`, and its searches with one fault and one move now let a gateway reboot at any time.
`a_forgotten_handover_does_no_harm_although_the_new_host_reaches_no_gateway` and `and_if_the_port_is_bound_twice_or_the_gateways_forget_too` failed without the second walk, which is the model's `early-tables`.
`a_guest_that_comes_late_needs_only_its_old_host_or_only_the_gateways` guards its cost. `a_socket_that_a_lingering_guest_connects_anew_keeps_its_new_translation` failed before TCP was doubted.
`a_bulk_transfer_goes_on_although_the_old_host_has_died_since_it_handed_over` failed while a number could lag only 1 MiB: every retransmission was dropped.
`a_handshake_that_a_lingering_guest_repeats_keeps_its_new_translation` failed while handshakes were trusted. `a_handshake_that_is_under_way_keeps_its_port_and_needs_at_most_one_more_syn`, `so_does_one_whose_syn_had_data` and `a_guest_that_waits_for_a_greeting_hears_the_servers_repeated_answer` guard that fix.
`so_does_a_udp_socket_that_it_uses_again`, `whatever_has_become_of_its_old_host`, `so_it_does_if_both_answers_have_nearly_the_same_number` and `so_does_a_connection_whose_numbers_repeat` failed before the last steps.
`a_late_guests_first_datagram_is_held_until_its_flow_is_confirmed` guards their cost. `nor_because_it_had_said_before_the_reboot_that_a_later_one_never_ran` demanded a datagram in the first history above. Its guest now comes before the reboot.
`even_if_its_old_host_is_silent`, `so_does_one_that_has_lost_over_16_mib` and `so_does_one_that_has_lost_two_segments_each_way` are expected to fail.

**Attacked.** The repeated answer passed after a restart, a second move, Fast Open data and wrapping numbers, and ended no doubt: `a_repeated_answer_passes_after_any_further_fault_*`.

**Cost.** One more query to each gateway for a guest that comes after its binding, or after its old host was given up for silent. In the second case its first datagrams
wait for that round trip, and it opens no new ones while a gateway that has died since stays silent.
What the old host had sent, and that query overtakes in a gateway's queue, is dropped. A handshake that is under way when a late guest comes may need one more SYN.
The table of a guest that comes after its binding is copied twice, and its old host keeps it until then, for two hours at most. Its first new datagrams wait for that or for the gateways, and for 191 s if both fail.
So do its established ones now, and they end if both fail. Its TCP waits for A's answer, and loses what it sends in the first 500 ms if A is dead. [C42](C42-host-that-missed-the-move.md) has the simulator's figures.
