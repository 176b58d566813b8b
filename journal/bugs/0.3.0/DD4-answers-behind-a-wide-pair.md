# DD4. A host without relays delivered answers to an address whose route was gone (partly open)

- **Found by** an outside test of the fix for [answers to a lost address](answers-to-a-lost-address.md).
- **Seen:** 20 of 20 datagrams by source NAT came after the route was deleted or led to another VM, if the port had a wide pair or no port security.
- **Cause:** a gateway looked up the routes only of single addresses.
- **Fix:** for such a port it doubts the datagrams to every address but the one that it names.
- **Test:** `a_host_that_has_missed_a_routes_deletion_delivers_no_datagram_to_an_address_behind_its_vm`, and the cases DD4a to DD4c.
- **Cost:** at a host without relays, any edit of a route or of that port stops those datagrams.
- **Open,** and not attempted, where a new subnet of the router takes the address, which is the case DD4d. To count every new interface would bring [CG6](CG6-new-subnet-stops-open-udp.md) back.
  As read in the code, open TCP is not doubted for such an address either.
