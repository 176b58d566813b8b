# DD4. A host without relays delivered answers to an address whose route was gone

- **Found by** an outside test of the fix for [answers to a lost address](answers-to-a-lost-address.md).
- **Seen:** 20 of 20 datagrams by source NAT came after the route was deleted or led to another VM, if the port had a wide pair or no port security.
- **Cause:** a gateway looked up the routes only of single addresses.
- **Fix:** for such a port it doubts the datagrams to every address but the one that it names.
- **Test:** `a_host_that_has_missed_a_routes_deletion_delivers_no_datagram_to_an_address_behind_its_vm`, and the cases DD4a to DD4c.
- **Cost:** at a host without relays, any edit of a route or of that port stops those datagrams.
- **The same** where a new subnet of the router took the address (DD4d), and for open TCP after its route's deletion. To count every new interface would have brought [CG6](CG6-new-subnet-stops-open-udp.md) back.
  So a gateway notes, for the port that is a route's next hop, when that route goes or a new subnet lies within it. At a host that has missed that, the port's further addresses get no answers. A new subnet leaves open TCP alone, as a current host does.
  `a_host_that_has_missed_a_new_subnet_or_a_routes_end_answers_behind_its_vm_as_a_current_one` and the case DD4d show it. It costs a gateway 8 bytes for each port.
