# Repeated lost tables left a VM too few NAT ports

- **Found by** an outside test that played other tests' leads, and again by one of NAT (T3-6).
- **Seen:** after twelve lost tables, a VM opened only 2,048 of 4,000 connections. With 9,000 connections, eight losses were enough.
- **Cause:** a port stopped growing at 64 ranges, and those that rest counted. Each term rests about seven, and the host keeps them until 2 h 4 min after the latest term.
- **Fix:** only the ranges in use count against that limit. With those that rest, a port may have 1,024, which bounds its record. The project's share of public addresses still applies.
- **Tests:** `a_vm_grows_after_many_terms_as_it_does_after_none`, and the review's case LD10.
- **Cost:** such a port's record can reach about 30 KB. Over a hundred lost tables, each within two hours of the last, still end its growth.
- **Design that lost, unbuilt:** merging neighbouring ranges. Hosts and gateways know a range by its id, and a term's ranges are seldom all neighbours.
