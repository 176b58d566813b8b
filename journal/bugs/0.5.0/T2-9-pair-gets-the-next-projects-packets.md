# A leftover address pair got the packets of the project that had the address next

- **Found by** an outside test of the operator's tools, in plain use.
- **Seen:** red's VM held an address by a pair, and a third party called it. Blue then got a port with that address. Red's VM got 30 of 30 datagrams for it, until the caller's ARP entry ran out. A pair for 0.0.0.0/0 did the same, and so did a port without port security on a flat network.
- **Cause:** a frame for a port's MAC was delivered if that port's pairs covered the address, whoever had the address by now.
- **Fix:** `Tenant::is_misdirected` says whether a switched frame is for another project's address. The sender's host then sends it to that address's owner. A receiver drops it if it comes from a stale host or from the wire. A sender on another subnet of that network may still use the port as its gateway.
- **Tests:** `a_stale_cache_brings_no_packet_for_another_projects_address_to_a_pair`, `a_stale_sender_brings_no_packet_for_another_projects_address_to_a_pair`, `a_machines_stale_cache_brings_no_packet_for_another_projects_address_to_a_vm`, and the cases T2-9a and T2-9b.
- **Cost:** one more look-up for a new connection in a tenant that has pairs. A physical router can no longer steer another project's on-link address through a VM. A physical machine reaches the new holder only once its cache has run out.
