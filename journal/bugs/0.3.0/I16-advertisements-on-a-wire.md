# I16. Hosts sent router advertisements on a provider network

- **Found by** an outside test of isolation.
- **Seen:** The guest got two from its host, and the router heard no solicitation.
- **Cause:** `advertisements` did not look at the wire.
- **Fix:** It returns none there.
- **Test:** `provider::router_advertisements_on_a_wire_are_the_physical_routers`.
- **Cost:** none that was measured.
