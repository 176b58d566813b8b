# I5. A guest project's floating IP led to the owner's VM

- **Found by** an outside test of isolation.
- **Seen:** Once its port was unbound, 30 of 30 datagrams reached a VM with an old pair.
- **Cause:** An unbound port lent its addresses to any port with a pair.
- **Fix:** `Ports::may_hold`, on hosts and gateways. Saved claims of other projects are ignored.
- **Test:** `projects::an_unbound_port_lends_its_addresses_only_within_its_project`.
- **Cost:** a service project's VM cannot hold an address that a user's port reserves.
