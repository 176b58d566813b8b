# N62: a power cut could hide a grant of the highest ports from a restore

**How it showed.** Found by reading, and shown on a gateway with such a config. A VM gets an address's highest ports and uses them, and a power cut takes that grant from the end of every gateway's log.
The disks vouch for each other, and the store is restored before they have caught up. A new VM got those ports, and the gateways carried them at once.

**Cause.** [N40](N40-dark-after-a-restart-and-a-restore.md)'s count covers the ports that VMs have given up, and the config must show those that they hold. Vouching proves only that no release is missing.

**Fix.** A gateway goes by the count only if the control plane had confirmed its config since the reboot.

**Test.** `a_disk_that_may_have_lost_its_last_grants_does_not_answer_for_the_highest_ports` failed before.

**Cost.** Part of N40's wait is back. If all gateways reboot and do not hear the old store again, new VMs have no NAT until 4 minutes after that start, and `status` says so.
With Linux guests and a hold-down of 25 s, a new VM waited 25 s, against 1.4 s before. The backup's VMs did not wait.
Carrying a range only once it is on disk would avoid that, but would make NAT wait for a slow disk.
