# I9. A public address's former owner got its packets after the quarantine

- **Found by:** an outside test of isolation.
- **How it showed:** a host that heard no relay still switched it to the deleted port.
- **Cause:** the quarantine waited only for gateways.
- **Fix:** it also waits for the port's hosts, by the keys of [K11](K11-address-on-a-stale-host.md).
- **Test:** `a_ports_public_address_outlasts_its_quarantine_while_its_host_is_cut_off`.
- **Cost:** the address counts against its project's quota for that long.
