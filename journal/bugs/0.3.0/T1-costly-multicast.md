# T1. One multicast a second stopped every tenant of a host

- **Found by** an outside test of the agent under load.
- **Seen:** Another tenant lost 1,347 of 1,500 echoes.
- **Cause:** Each set of groups probed each prefix length of each address group of each of its groups.
- **Fix:** An address group is one binary search, and a security group remembers what its address groups last said.
- **Test:** `broadcast::a_multicast_that_nobody_admits_reads_each_group_and_address_group_once`.
- **Cost:** a lookup in an address group grows with the logarithm of its size.
- **Later:** a turn at the lock decided 16 queued packets however long they took. It now ends with the first that passes its 0.25 ms: `a_costly_verdict_ends_its_turn_at_the_lock`.
  One verdict can still take 4,096 searches, and 16 packets may go before the queue. With 200 such verdicts a second on one worker, a bystander lost none of 1,500 echoes and waited 11.7 ms at most, even before that change: the case T1b.
