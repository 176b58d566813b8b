# E4. Routed subnets lose the outside, and no loss is listed

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** Behind `enable_snat: false`, or in the public network's scope, the import exited with 0.
- **Cause:** Nothing looked at a router's gateway together with its subnets.
- **Fix:** Each such subnet is the loss `routed_subnets`, and so is public IPv6 that is from no shared pool.
- **Test:** `a_subnet_that_neutron_routes_to_the_outside_untranslated_is_a_loss`.
- **Cost:** None.
