# BD1. A restore joined two projects on a VLAN that one admin had lent to each

- **Found by** an outside test of the fixes to restores.
- **Seen:** 30 of 30 datagrams of the restored network's guest project reached a later project's VM, on a host without relays.
- **Cause:** A release held a restored VLAN back only if its network had another owner.
- **Fix:** Any other network's release does.
- **Cost:** a project that has only made its own network again waits for that host too.
- **Test:** `a_vlan_that_a_restore_gives_back_is_withheld_from_another_network_of_its_owner_too`, and the case BD1.
