# B271: a rebooted host took an older table although it had served the guest under an erased binding

**How it showed.** By hand, on the real cores. A restore erases a move to B, which B and a gateway miss. The port is bound to B again, and the guest connects a socket anew there under the erased binding.
B reboots, and translates that connection from the old host's table. [B182](B182-both-hosts-of-a-move-reboot.md) had extended this to prepared moves.

**Cause.** The gateways' word that a binding has sent nothing is enough only on a guest's first visit ([P6](P6-bound-to-a-rebooting-host.md)). The host read that from the list of bindings, which the restore had cut.

**Fix.** No visit counts as the first if the port is older than the last restore, which its id shows. The model has the same rule.

**Test.** `a_host_that_has_served_the_guest_under_an_erased_binding_takes_no_older_table` and `nor_does_it_in_a_prepared_move_whose_old_host_has_rebooted_too` failed before.

**Cost.** Such a port's move to a host that has just rebooted always needs the proof by clocks, as a return does. Without that its TCP through NAT ends, as in [B183](B183-move-back-after-two-reboots.md).

**Attacked** with 540 moves, before and after the fix: first, back and many times over, long after a restore, with a gateway well, dead or rebooted, and without the store. None changed but those of [B272](B272-old-host-vouched-for-a-former-one.md)'s cost, which now meets a first move too.
On real processes 19 of 20 scenarios of moves and restores passed, among them an upgrade from a608fe2. For the other see [the checks](../promise-checks.md#the-stray-packets-of-worldarrival).
