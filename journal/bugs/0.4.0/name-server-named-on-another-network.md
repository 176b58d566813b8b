# A name server that only another owner's network named went to the next project

- **Found by** reading [the fix for guests' DHCP options](name-server-changes-project.md), and then shown with packets and no fault.
- **Seen:** a project's own subnet named its name server, which was on somebody else's shared network. A client had a port on each network. The server was deleted, a third project's next port got its address, and that port received 30 of 30 datagrams.
- **Cause:** a free address was compared only with the subnets and ports in its own network's tenant.
- **Fix:** each API server indexes the addresses that subnets and ports name, over all tenants. An address is drawn last if another project names it anywhere, and that project has a port on one of this owner's networks. Nothing is stored, so it holds for a store of 0.4.0 too.
- **Still open:** a pool that has no other free address gives it out. By reading, so does an external network, whose addresses are claimed and not drawn this way.
- **Tests:** `an_address_that_a_guest_names_on_another_owners_network_is_given_out_last`, and the case I24. The case I24b, with a full pool, is expected to fail.

## The designs that were weighed

| design | why not |
|---|---|
| Never draw such an address. | A few ports on a project's own network would [keep a whole pool from all others](../0.3.0/FA6-dhcp-options-kept-a-pool-from-others.md). |
| Save a record when a port loses an address that its project names at home. | It misses a server of the owner or of a third project, and the record must be deleted when another tenant changes. |
| Look into every guest's own tenant at each draw. | A port would then cost as many look-ups as its network's owner has guests. |
| Count every project, also one with no port here. | Strangers could then reorder a network's addresses, and make each draw there pass over the whole pool. |
