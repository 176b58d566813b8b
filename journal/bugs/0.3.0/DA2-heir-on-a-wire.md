# DA2. On a provider network, a neighbour's frames missed an address's next VM

- **Found by** an outside test of the promises.
- **Seen:** a VM was deleted and another got its address. A neighbour lost 312 frames in 30 s, and all went onto the wire.
- **Cause:** a frame for a MAC that no port has is taken for a physical machine's. And the new VM's ARP request, which would have corrected the neighbour, is answered by its own host.
- **Fix:** a host remembers deleted ports' addresses and MACs on such a network. A packet with both goes to the port that has the address now, as on any other network.
- **Test:** `a_frame_for_a_deleted_ports_mac_and_address_goes_to_the_port_that_has_that_address`, and the case DA2.
- **Limits:** it is a cache. If the agent restarts or gets a snapshot in between, the neighbour waits for its own entry to expire.
- **Rejected:** going by the address alone. A guest may send to its neighbour through a physical firewall.
