# G19. A port without a `dns_name` did not resolve when it was `ACTIVE`

- **Found by** an outside test of guests' services.
- **Seen:** Up to 24 of 24 such names got NXDOMAIN.
- **Cause:** Only a given name ended a host's watch.
- **Fix:** So does any change of a bound port's addresses.
- **Test:** `readiness::a_port_without_a_name_waits_for_the_hosts_that_watch_names_too`.
- **Cost:** a host whose guests have just asked for a name hears of the next boot at once, and that port waits for it.
