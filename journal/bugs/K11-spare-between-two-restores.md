# K11: an unused spare took the ports of a guest that had outlasted two restores (partly open)

**How it showed.** The episodes `wrong_backup_first` and `spare_granted_between_restores`. The first backup lacked a VM, whose guest ran on ([K1](K1-two-restores.md)). Once its ports had rested, others got them as spares.
The second backup had them as that VM's, and yet its connections were cut.

**Cause.** Gateways asked the store to give back every range from just before a restore ([N26](N26-backup-has-the-ports.md)), used or not.

**Fix.** A gateway does not speak for a spare on which its record has no connection, if the ports now belong to a VM that the restore has brought back. Any gateway that has carried one still does.
It also speaks at a store's first restore, since no guest can have outlasted an earlier one. At first it did not: a rebooted gateway took a spare with an idle connection for unused,
and a VM that the restore brought back waited out the ports' rest. In a store that has been restored before, both can still happen.
Against other VMs it speaks as before, because they would otherwise wait out the ports' rest for nothing.

**Still open.** The connections still end if the ports went to another VM as an active range, or if the first backup had the VM with other ranges and its host could not ask for them. A gateway cannot see whether a host holds flows.
Test: `nor_does_an_unused_active_range`, which is expected to fail.

**Test.** `an_unused_spare_takes_no_ports_from_a_vm_that_a_restore_brings_back` and `a_stores_first_restore_gives_a_spare_to_no_vm_that_it_brings_back` failed before.

**Cost.** The VM that has come back keeps ports that rest, so its NAT packets are dropped for up to 4 minutes. Before, it lost its connections and got new ports at once.
`restore.note` has a new field, of about 12 bytes for each VM, during that rest.

**Attacked.** At a first restore it still speaks for the spare after two reboots: `nor_does_it_after_the_gateway_has_rebooted`.
