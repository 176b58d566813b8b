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

Still open: `kept-freeze` if B cannot reach that gateway either, and `leaves-soon` if B resumes a dead flow, whose port A then gives to a live one.
A and the gateway then see just what they would in an outage without a move, where promise 5 demands the flow. B could distrust its table whenever a guest is late and a gateway
silent. That was not built: it would bar new UDP for 191 s after an ordinary move beside one dead gateway.

**Test.** `what_the_gateways_have_reported_before_a_guest_came_makes_no_table_whole` and `a_guest_that_runs_on_after_its_host_has_forgotten_a_handover_keeps_its_translation` failed before,
and `it_keeps_its_translation_however_soon_or_late_that_is` with that wait.
The model has the rule `early-reports`, and its searches with one fault and one move now let a gateway reboot at any time.
`a_forgotten_handover_does_no_harm_although_the_new_host_reaches_no_gateway` is expected to fail.

**Cost.** One more query to each gateway for a guest that comes after its binding, or after its old host was given up for silent. In the second case its first datagrams
wait for that round trip, and it opens no new ones while a gateway that has died since stays silent.
What the old host had sent, and that query overtakes in a gateway's queue, is dropped.
