# N24: a reply could reach a new VM after a restore, if nobody saw the last

**How it showed.** By reading, and then in the test. A VM came and went while a gateway was behind, and the API servers restarted.

**Cause.** Neither knew that those ports had been in use, so a new VM could get them at once.

**Fix.** A server answers only what some gateway has carried, and that gateway had the VM in its config. So gateways ask each other about every
claim that is new to them (`gateway/port_inquiry.rs`). One that saw another VM there has a veto. A gateway in doubt waits until one that missed nothing
says that the ports were free, or until all say that they carried nothing there. One that has lately restarted cannot say that. New grants are no longer an exception.

Resting all that a gateway had not seen, without asking, had left 13 of 140 new connections without NAT in `storm_of_restores`: see
[F1](F1-restore-regrants-ranges.md). Now all 140 open.

**Test.** `ports_rest_although_neither_the_gateway_nor_the_api_server_saw_their_last_vm`, `a_gateway_rests_the_ports_of_a_vm_that_only_another_saw` and
`a_gateway_in_doubt_carries_ports_once_the_others_show_that_nobody_used_them` failed before.

**Cost.** If one gateway restarted in the 4 minutes before a restore, and every other did too or fell behind, new ranges carried nothing for 4 minutes.
[N40](N40-dark-after-a-restart-and-a-restore.md) mends most of that. Otherwise a gateway in doubt needs one round trip. Two messages between gateways,
which 0.1.0 drops, and two fields in `restore.note`.
