# A name server that only another owner's network named went to the next project

- **Found by** reading [the fix for guests' DHCP options](name-server-changes-project.md), and then shown with packets and no fault.
- **Seen:** a project's own subnet named its name server, which was on somebody else's shared network. A client had a port on each network. The server was deleted, a third project's next port got its address, and that port received 30 of 30 datagrams.
- **Cause:** a free address was compared only with the subnets and ports in its own network's tenant.
- **First fix:** each API server indexes the addresses that subnets and ports name, over all tenants. An address is drawn last if another project names it anywhere, and that project has a port on one of this owner's networks. Nothing is stored, so it holds for a store of 0.4.0 too.
- **What that left:** a pool with no other free address gave it out, and so did an external network, whose addresses are claimed and not drawn this way.
- **Second fix:** the write that gives up a named address saves a `FormerServer` record in its own tenant: the network, the address and its holder. A draw or a claim passes over it only while the index still has somebody who names it. Release 0.4.0 keeps the record and ignores it, so it needs no format.
- **Still open:** a server that was deleted under 0.4.0 has no record, so its address is only given out last.
- **Tests:** `an_address_that_a_guest_names_on_another_owners_network_is_given_out_last`, `a_full_pool_keeps_a_former_server_that_only_another_network_names` and the two after it, and the cases I24 and I24b.

## The designs that were weighed

| design | why not |
|---|---|
| Never draw such an address. | A few ports on a project's own network would [keep a whole pool from all others](../0.3.0/FA6-dhcp-options-kept-a-pool-from-others.md). |
| Save a record when a port loses an address that its project names at home. | It was rejected at first, because the record would have to be deleted when another tenant changes. That was a wrong guess: with the index, a record that nobody names keeps nothing, and the next such record sweeps it away. |
| Let any project's name keep any public address. | One member could name a whole pool, and keep every address that others release. So only the holder, the owner's guests, and users of the owner's own servers count. A kept floating IP counts against its project's quota for the same reason. |
| Look into every guest's own tenant at each draw. | A port would then cost as many look-ups as its network's owner has guests. |
| Count every project, also one with no port here. | Strangers could then reorder a network's addresses, and make each draw there pass over the whole pool. |
