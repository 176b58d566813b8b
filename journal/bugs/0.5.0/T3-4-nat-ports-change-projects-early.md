# T3-4. NAT ports went to another project after 4 minutes (partly open)

- **Found by:** an outside test of shared networks at the limits.
- **How it showed:** on a shared network, a guest project's VM subscribed to a UDP stream and was deleted. 250 s later another guest project's new VM had its NAT ports, and 8 of its sockets got that stream.
- **Cause:** a range rested for 4 minutes, which is meant for VMs of one project. A shared network has several projects in one tenant.
- **Fix:** ranges rest as long as an address does if their tenant has ties to other projects, or had when they were retired. One function retires ranges, and one judges their rest.
- **Test:** `a_range_rests_as_long_as_an_address_before_it_changes_projects`.
- **Cost:** in such a tenant, released NAT ports are unusable five times as long. The record has one new optional field.
- **What is left:** ranges that were freed in the 16 minutes before a project first shares anything: `a_range_that_was_freed_before_a_first_sharing_rests_before_it_goes_to_a_guest`.
  Two fixes were weighed, and neither was built. The long rest for every tenant would cost all of them that room. A record that stays for the other 16 minutes, and binds only guests, costs each deleted VM a further write.
