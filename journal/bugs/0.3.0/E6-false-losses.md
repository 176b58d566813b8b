# E6. The import holds projects back that Meshgate can have

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** A shared pool in a shared scope, a replaced router under a guest's floating IP, a policy made again, and a removed DHCP option.
- **Cause:** Policies came in the order of their ids. Floating IPs were unlinked too late, or not at all if their project had not changed. A twin was deleted after its successor was made. A PUT merges options.
- **Fix:** A scope's policies come first. A floating IP abroad is unlinked in the first stage, and its router is a part of its project's digest. A new policy or default group takes its twin's place. Options are cleared first.
- **Test:** `a_shared_pool_comes_after_its_shared_scope_whatever_their_policies_ids`, `what_was_deleted_and_made_again_in_neutron_takes_the_place_of_its_twin`, `a_dhcp_option_that_is_gone_from_neutron_goes`.
- **Cost:** None.
