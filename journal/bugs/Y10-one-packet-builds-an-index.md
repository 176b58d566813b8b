# Y10: one forwarded packet stopped a host for 7 s

**How it showed.** Within the default quotas, a tenant has 10,000 ports with 64 groups and 32 address pairs each. The first packet from an address that is not its sender's own
made an index of 20 million entries, on the packet thread. That took 7.5 s.

**Cause.** [A10](A10-remote-group.md)'s fix had an entry for each address and group, and made them all when a packet first needed one.

**Fix.** An entry names the port's class, which has the groups. Pairs and further addresses are indexed as they arrive, so a packet indexes one address for each port: 3 ms in that tenant.
A lookup reads at most 16,384 groups, and gives each once.

**Test.** `a_forwarded_packet_indexes_one_address_a_port_and_finds_each_group_once`.

**Cost.** One more index entry for each pair and further address. If ports with over 256 different sets of 64 groups share a pair, some of their groups do not admit it.
