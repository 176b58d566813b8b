# B174: late packets still reached their socket's next connection

**How it showed.** In tests against the fixes of [B91](B91-late-segment-spoilt-the-next-connection.md) and [C63](C63-late-syn-before-the-table.md). In each, the guest connects a socket anew while a packet of its last connection waits.

1. A segment that a filter had handed back waited for the port, and then left by the new connection's public port.
2. A SYN that a filter had handed back waited for config on an active port, and then displaced the connection.
3. The guest's own SYN waited on a lagging host since an earlier visit. With a floating IP it opened a flow there, which displaced the connection that the walk brought.
4. A reset with ACK was passed on during the new handshake. The flow counted as closed, and expired if the connection stayed idle.

**Cause.** Packets that were handed back met none of the rules for late ones. C63's rule was only for a SYN that was passed on, and B91's began only with the server's answer.

**Fix.** One function has those rules, for the VM's frames and for what is handed back. A held SYN from before the stay began waits like one that was passed on. A late reset with ACK must fit the handshake.

**Test.** In that order, `nor_does_another_segment_that_was_handed_back_spoil_its_numbers`, `nor_does_a_syn_that_was_handed_back_and_has_waited_for_config`,
`nor_does_a_syn_that_has_waited_on_that_host_since_an_earlier_visit` and `nor_does_its_late_reset_end_the_next` failed before.

**Cost.** The costs of B91 and C63 now fall on those packets too. So a SYN that a guest sends before its binding has come must be repeated if the walk takes over 700 ms. No format changes.
A packet that a filter itself delays, or the filter's host, still passes for a new one, as if the guest had sent it late.
With all of B170 to B176, 27,000 seeds from 72,000,000 and 72,100,000 gave no wrong answer, and 33 failed otherwise, as many as before. Two of those are new, 2500072001506 and 2500072101321, and two others are gone.
In each, one new rule acts once, on other packets, and changes the history: a held SYN in the first, and B175's larger pull in the second. Both fail alike with the rules switched off from then on.
In the first the guest connects one socket on both sides of a cut, so the earlier table bars the flow ([C41](C41-offers-and-doubts.md)). In the second the simulator's small table is full during a walk, which leaves a gap.

**Attacked** with a filter whose host lags. The VM could open nothing through it: [B214](B214-calls-through-a-lagging-filter.md).
