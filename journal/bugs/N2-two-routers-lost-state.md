# N2: behind two routers, new connections took the ports of lost ones

**How it showed.** After a lost table, 100 of 100 new connections had a port that the server still had open.

**Cause.** The host named one spare, and the store rested only that router's ranges. Resting them all still left the other routers
without TCP while the store was down.

**Fix.** The spares of all routers turn together: the host uses them only if all are unused, gateways vouch for all or none, and
the store rests every active range and activates every spare up to the one named.

Also, a VM that lost state twice on a full router had no TCP for good. It now uses its ranges again once the lost connections have
expired.

The simulator's two routers later showed that a host which waited for proof of a boot rotated its spares some 30 times in 100 ms. That
left a VM with 64 ranges, and unable to grow. It now asks for a rotation only when it may also turn to the spare.

**Test.** `nor_do_those_with_two_routers_on_a_subnet`,
 `lost_state_rests_the_old_ranges_of_every_router`, `lost_state_without_the_store_leaves_a_spare_on_every_router`,
`a_vm_without_a_spare_has_tcp_again_once_its_lost_connections_have_expired`.

**Cost.** None.
