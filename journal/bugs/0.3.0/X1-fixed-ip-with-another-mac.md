# X1. A guest without port security lost its network with another MAC

- **Found by** an outside test of other reports' leads.
- **Seen:** For 15 s it reached neither its neighbour nor the outside.
- **Cause:** Hosts answered ARP, and routed, with the port's MAC.
- **Fix:** Its ARP from another MAC is a claim to its own address, which is spread and saved as a virtual IP's is.
- **Test:** `unsecured::a_fixed_ip_goes_with_the_mac_that_its_guest_gives_it`.
- **Cost:** one write for each change of MAC.
