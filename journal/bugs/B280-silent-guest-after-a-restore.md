# B280: a silent guest could not be called after it was bound again, or after both hosts of its move had lost their state

**How it showed.** Simulator seed 5100071001210. Calls were dropped as `not_here` long after the last fault, until the guest sent something. A server that only listens would have stayed down.

**Cause.** In two states a host waits for a frame, and nothing asked for one. A stay whose binding a restore has erased goes on only once its device has been shown under the new binding. An agent attaches to a TAP afresh for that, but cannot to an emulated VM.
And the new host of a prepared move that has lost its state cannot tell whether the guest has come.

**Fix.** In both the host sends the ARP probe of [O3](O3-destination-crashes.md) each second, to an emulated VM too. Only a copy that runs there can answer, and the answer passes the rules that any frame does.
A device that has carried nothing is not probed, since its first frame begins the proof of a boot. The simulator's and the benchmark's guests answer.

**Test.** `a_silent_guest_that_is_bound_again_after_a_restore_is_asked_and_keeps_its_connections` and `a_silent_guest_is_found_after_both_hosts_of_its_unrecorded_move_have_lost_their_state` failed before.

**Cost.** Such a guest is out of reach for about a second. An emulated VM may now get an ARP request, and must answer it. No format changes. [B282](B282-guest-that-answers-no-probe.md) is what is left.

**Attacked** by someone else, who found no wrong answer. On real processes the probe came over the VM socket in both states, to that port alone, and ended with its deletion. Boots, moves and one host's loss of state brought none.
A VM without runs can get one only after a restore. 1,024 short histories with an answering guest gave no second translation: see `an_answer_to_a_probe_revives_no_table_and_no_copy`. No real QEMU was tried.
