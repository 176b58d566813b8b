# `If-Match` did not guard a public VIP's QoS policy

- **Found by** an outside test of load balancers, in plain use.
- **Seen:** two edits of `vip_qos_policy_id`, both for revision 1, both got 200.
- **Cause:** that policy is stored on the hidden floating IP, so the load balancer's own record did not change.
- **Fix:** the pass that raises revisions counts it as the load balancer's.
- **Test:** `a_vip_on_the_public_subnet_takes_one_address_and_shows_its_project_nothing_more`.
- **Cost:** none.
