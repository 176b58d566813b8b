# B182: a prepared move ended TCP if both its hosts had rebooted earlier

**How it showed.** Simulator seeds 1000045076710 and 1000064015198. Both hosts rebooted while a move was prepared. The guest opened connections on the old one, and lost them when it moved.

**Cause.** Neither host could say that the guest had not moved before. The gateways can ([P6](P6-bound-to-a-rebooting-host.md)), but were not asked about a port's first move until the store had recorded it.
And their answer was thrown away if it came before the old host's.

**Fix.** They are asked about such a move too, and their answer is kept until the old host has spoken.

**Test.** `a_first_move_keeps_tcp_although_both_hosts_have_rebooted_since_it_was_prepared` and `so_does_one_whose_old_host_answers_after_the_gateways` failed before. `but_not_one_that_a_gateway_has_seen_the_guest_make` guards the other side.
In `a_new_host_that_forgets_that_it_ran_the_vm_does_not_trust_the_old_hosts_flows` the guest now sends a segment there. It had sent nothing, which the gateways now prove. Both fail if their word is not checked.

**Cost.** In that case the walk waits for every gateway, as it does for a recorded move. [B183](B183-move-back-after-two-reboots.md) is what is left.

**Attacked.** After a restore it gave a second translation that had been a drop. [B271](B271-first-visit-after-a-restore.md) mends that, and [B272](B272-old-host-vouched-for-a-former-one.md) an older one beside it.
