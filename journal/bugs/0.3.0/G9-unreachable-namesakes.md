# G9. A virtual IP's name gave namesakes that the asker could not reach

- **Found by** an outside test of guests' services.
- **Seen:** `dig db` had production's address and staging's.
- **Cause:** Only a bound port counted as routed to.
- **Fix:** It asks whether the asker's routers lead to the port's network, for any of its namesakes' first 8 addresses.
- **Test:** `names::an_unbound_ports_name_stands_for_the_one_that_the_askers_routers_lead_to`.
- **Cost:** none that was measured.
