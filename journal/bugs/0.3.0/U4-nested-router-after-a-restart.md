# U4. After an agent's restart, a nested router on a wire got no packets

- **Found by** a test of the first fixes.
- **Seen:** 0 of 150 datagrams arrived.
- **Cause:** [Without flooding](G1-flooded-on-a-wire.md), the host asked only for a packet's destination, which a router does not have.
- **Fix:** It sends that MAC an empty datagram with a time to live of 1, and learns from the refusal.
- **Test:** `provider::a_nested_router_that_its_host_has_not_seen_is_sent_a_packet_that_it_must_refuse`.
- **Cost:** ports without port security learn the unknown MAC.
- **Tried or rejected:** Flooding while the tenant has no guest's port: it would leak what is still routed to a deleted one.
- **Remains:** a nested device that never speaks and answers no probe gets nothing until its peer broadcasts ARP.
