# K18. A router never gets its address if a fault meets its network's first subnet

- **Found by:** the documents.
- **How it showed:** Its `external_fixed_ips` stayed empty until its gateway was set again.
- **Cause:** The server that made the subnet did that work once, in a task of its own.
- **Fix:** Every server keeps an index of such routers, and tries them each second (`neutron/mending.rs`). The same upkeep searches all tenants once after a start and after an upgrade, and mends what 0.3.0 could leave: members and additional VIPs on deleted subnets, a balancer's stale floating IP, logs of deleted ports, unmarked lenders, an import's policy for everyone, and its VIPs' `device_id`.
- **Test:** `a_waiting_router_gets_its_address_although_the_server_that_made_the_subnet_does_no_more`, `a_balancer_and_a_log_that_name_what_is_gone_are_mended_or_can_be_deleted`.
- **Cost:** A few milliseconds a second, until that search has ended.

A load balancer that has lost its port or its first VIP is not deleted unasked. It is shown, and its project can delete it.
