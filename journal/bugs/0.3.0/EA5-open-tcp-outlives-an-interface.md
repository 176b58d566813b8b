# EA5. Open TCP outlived its subnet's interface at a host without relays

- **Found by** an outside test of the core.
- **Seen:** a subnet was taken off its router, which had some static route. Its VM's host heard no relay, and still delivered a server's data by source NAT.
- **Cause:** such a router's ports keep their NAT ranges. The gateway took "no way in" for a route to a middlebox, which leaves open TCP alone.
- **Fix:** it asks whether any of the router's routes still leads onto the port's subnet. If none does, a host that has missed a change of routes holds those segments too.
- **Test:** `a_host_that_has_missed_a_subnets_detachment_delivers_no_segment_to_it`, and the case EA5.
