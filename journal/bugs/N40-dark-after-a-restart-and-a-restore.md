# N40: after gateways had restarted, a restore left new VMs without NAT for 4 minutes (partly open)

**How it showed.** With one, two or three gateways: restart or reboot them all, restore, boot a VM and call out. Nothing passed, into a live store or a
wiped one, while `status` exited with 0. Before [N24](N24-unseen-vm.md)'s fix it worked. A restore often follows a power cut.

**Cause.** A gateway that had restarted could not say of any port that it had carried nothing there. It doubted for 4 minutes from the restore.

**Fix.** Ranges are granted from the bottom, and just after a restore from the top. So each router now records how many of the highest ports no VM of its
tenant has given up (`ranges/top_ports.rs`). A gateway reads that in its config from before the restore, and can answer for those ports whatever it has forgotten.
Its doubt about the others ends 4 minutes after its start, since an earlier process carried nothing later.

A list in `restore.note` was weighed, but that can be older than the config, and nothing would show it. The config log is merged at a boot, so it shows no releases.

**Test.** `gateways_that_have_restarted_carry_the_ports_that_no_vm_has_given_up`, `what_a_gateway_has_forgotten_rests_from_its_start_and_not_from_the_restore`
and with Linux guests the scenario `restore_after_gateways_reboot` failed before.
`a_second_restore_does_not_trust_what_the_first_has_wound_back` and `routers_say_how_many_of_the_highest_ports_no_vm_has_given_up` guard it.

**Cost.** A field in routers, which changes at most eight times, and one in `restore.note`. New VMs still wait until 4 minutes after the gateways' start if all
the tenant's routers are from 0.1.0, or if it has ever given up an address's highest 4,096 ports. That takes a full address, or a range from just after an earlier restore.
The record is as good as the gateway's config, so an old disk that nobody contradicts ([R2](R2-old-gateway-disks.md)) defeats it. An API server that is rolled back to 0.1.0 does not lower it.

**Still open.** That wait. `status` now fails while a range rests for this reason and packets have been dropped, and names the gateways (the scenario `restore_of_forgotten_ports`).
The fix also caused [N50](N50-forwarded-port-after-a-restart.md) and [N62](N62-lost-grant-of-the-highest-ports.md), whose fix widens the wait.
An API server could raise a router's count again once its tenant's retired ranges have rested. That was not built: it must never happen within a write that is still retiring an address.
Test: `a_new_vm_behind_a_router_of_the_first_release_does_not_wait_for_a_restarted_gateway`, which is expected to fail.
