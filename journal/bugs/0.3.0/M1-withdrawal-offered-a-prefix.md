# M1 to M3. A withdrawal offered a prefix, and missed some ends

- **Found by** an outside test of guests' services. M1 came from [I10's fix](I10-prefix-never-withdrawn.md).
- **Seen:** M1: after an edit of a subnet that hosts do not advertise, guests made SLAAC addresses that their ports lacked, and 0 of 5 calls were answered.
  M2: a guest that migrated from a stale host kept a router that had been added by its port, and a port's former name server.
  M3: a guest kept its SLAAC address when its subnet was made again for DHCPv6.
- **Cause:** A withdrawal repeated its prefix, and took every former subnet for SLAAC. Only two functions for subnets listed what had ended.
- **Fix:** A withdrawal ends a prefix, ends only its automatic address, or leaves it out. The pass that ends every write lists former subnets and routers, with their modes and MACs.
- **A port's own name server** has [a fix of its own](M2b-a-ports-former-name-server.md).
- **Test:** three in `advertisements`, and the cases M1 to M3. Only the cases were seen to fail without the fix.
