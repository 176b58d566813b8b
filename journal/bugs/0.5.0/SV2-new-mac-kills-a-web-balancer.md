# A new MAC on the VIP's port killed a web load balancer

- **Found by** an outside test of what projects share.
- **Seen:** after that edit no request was answered, and the load balancer showed `ACTIVE` and `ONLINE`.
- **Cause:** each proxy's config has that MAC as its next hop, and an edit of the VIP's port did not compile it again.
- **Fix:** it now does. Upkeep also compares the two, which mends the stores that have such a balancer.
- **Tests:** `proxies_follow_a_new_mac_of_their_vip`, and the review's case SV2.
- **Cost:** none.
