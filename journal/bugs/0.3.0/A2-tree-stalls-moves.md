# A2. One load balancer's tree stops another project's moves

- **Found by:** an outside test of the API.
- **How it showed:** A POST of 8,192 pools and listeners held the tenant's queue for 8 s.
- **Cause:** Work and quotas were checked only between top-level items, and each listener searched all pools.
- **Fix:** `Request::create`, which every nested part passes, checks both. Pools are found by name.
- **Test:** `a_tree_far_over_its_quota_is_given_up_early`.
- **Cost:** None.
