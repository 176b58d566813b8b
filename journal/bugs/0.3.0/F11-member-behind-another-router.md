# F11. A remote group did not match its member behind another router

- **Found by** an outside test of the firewall.
- **Seen:** 0 of 20 datagrams passed.
- **Cause:** The packet turned round at a gateway, and the outside is in no group.
- **Fix:** `groups_of` looks up the port of a public IPv6 address of the tenant.
- **Test:** `public_ipv6::a_remote_group_matches_its_member_behind_another_router_and_nobody_who_poses_as_that`.
- **Cost:** none that was measured.
- **Tried or rejected:** The lookup alone would have let a network's owner pose as a guest's member by way of a gateway. So gateways refuse that.
