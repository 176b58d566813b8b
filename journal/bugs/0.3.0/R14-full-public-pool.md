# R14. With a full public pool, switched VMs lost the outside, and the import did not warn

- **Found by:** testing.
- **How it showed:** A router had 200 VMs and the pool no free address. The import listed nothing, and 114 of the VMs reached the outside.
- **Cause:** An import grants no NAT ranges, so its rehearsal never found that they do not fit.
- **Fix:** The import adds up the further addresses that routers need, at 100 VMs each, and lists those that do not fit as `crowded_routers`. The figure assumes the default sizes of ranges, and ignores the quota `public_address`.
- **Test:** `a_router_whose_vms_need_more_public_addresses_than_are_free_is_a_loss`.
- **Cost:** None.
