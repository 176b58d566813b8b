# H4. The kept ports of Neutron's servers hold their project back

- **Found by:** testing. It came with the fix of [R3](R3-dhcp-address.md).
- **How it shows:** a metadata port without its SLAAC address is listed as the loss `fixed_ips`. An unused external network cannot become internal. Seen once: a port made in Meshgate had the address of a DHCP port that a later import brought.
- **Cause:** a reservation is sent as an ordinary port, so its failure is a loss, and it counts as a user of its network.
- **Fix:** such a port is not compared with Neutron's, and it goes when its otherwise unused network changes its role. The import then brings it again.
  An address that a port of Meshgate's has taken still holds the project back, since that port would get guests' queries.
- **Test:** the cases H4a and H4b.
