# CB5. An import listed no loss, and the load balancer reached no member

- **Found by** an outside test of the import.
- **Seen:** 0 of 10 connections opened. The member admitted its amphora by an address group, was a container inside a wide pair, or was on a subnet with neither a router nor DHCP.
- **Cause:** [the search for such members](R2-unreached-members.md) took a rule with an address group for one that admits all, compared only a pair's first address, and did not ask how a member answers the VIP.
- **Fix:** it does all three (`losses/members.rs`).
- **Test:** the cases CB5a to CB5c.
