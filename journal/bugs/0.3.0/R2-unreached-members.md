# R2. An imported load balancer serves nobody, and no loss is listed

- **Found by:** a second outside test of clients and connectors.
- **How it showed:** Its members admitted their own subnet, where the amphora had a port. Another was a virtual IP.
- **Cause:** Nothing asked whether the VIP can reach a member.
- **Fix:** Both are the loss `unreached_members`.
- **Test:** `a_member_that_the_vip_cannot_reach_is_a_loss`.
- **Cost:** None.
