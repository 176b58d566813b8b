# R3. The address of Neutron's DHCP port goes to another project's VM

- **Found by:** a second outside test of clients and connectors.
- **How it showed:** That VM got 20 of 20 DNS queries of the network's owner.
- **Cause:** The port was left behind, and its address was the lowest free one.
- **Fix:** On a network with an RBAC policy, DHCP and metadata ports are imported as ports that are down. As in Neutron, they go with their subnet or network.
- **Test:** `the_address_of_neutrons_dhcp_server_goes_to_no_port_of_a_shared_network`.
- **Cost:** They count against the owner's quota of ports.
