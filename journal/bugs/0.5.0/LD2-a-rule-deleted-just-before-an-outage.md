# A rule that is deleted just before an outage admits throughout

- **Found by** a review of the documents (KN4), and played by a tester. Release 0.4.0 held.
- **Seen:** one host misses a rule's deletion, and every relay stops 0.3 s later. A current VM and the outside pass that rule for the whole outage.
- **Cause:** no floor rises in an outage, and each end judged only its own port.
- **Fix:** while its floors do not rise, an agent [asks the pipeline's ACL for the far port](../../the-gate.md#the-far-end) too, if that one's host has not shown the last revocation.
- **Test:** `what_is_deleted_just_before_an_outage_binds_at_the_current_end`, the simulator's check of 3 s, and the case LD2.
- **Cost:** gateways keep each tenant's rules and each public port's groups again, as in 0.4.0. In such an outage, packets to that host are not served from the cache.
- **Left:** a load balancer's members, a stale sender's broadcasts, a middlebox's public traffic, and the egress rules of a stale client whose server has no stateful firewall.
