# T1. One multicast a second stopped every tenant of a host

- **Found by** an outside test of the agent under load.
- **Seen:** Another tenant lost 1,347 of 1,500 echoes.
- **Cause:** Each set of groups probed each prefix length of each address group of each of its groups.
- **Fix:** An address group is one binary search, and a security group remembers what its address groups last said.
- **Test:** `broadcast::a_multicast_that_nobody_admits_reads_each_group_and_address_group_once`.
- **Cost:** a lookup in an address group grows with the logarithm of its size.
- **Remains:** one verdict can still take 4,096 searches, and a turn at the lock is not ended by time.
