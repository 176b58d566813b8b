# G16. A port's router option did not change a default route from its subnet

- **Found by** an outside test of guests' services.
- **Seen:** The guest kept the subnet's router.
- **Cause:** The subnet's default route went into option 121, which clients prefer.
- **Fix:** The option replaces that route.
- **Test:** `a_ports_router_option_replaces_a_default_route_of_its_subnet`.
- **Cost:** none that was measured.
