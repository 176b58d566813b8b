# Y11: one packet from a stale host took a gateway 0.4 s

**How it showed.** Within the default quotas, 100 routers are each on 100 subnets of one network, with routes that go round in a ring. Checking the route of one TCP segment took 420 ms.
A tenant makes its hosts stale for a moment by deleting a rule.

**Cause.** [P5](P5-stale-sender.md)'s fix routes such a packet from every router interface on its network, and an open connection's by every shorter route too.

**Fix.** It is routed once from each router, and by shorter routes only from the first eight. That takes 1.4 ms in the same tenant, and counts against its turn.

**Test.** `a_stale_hosts_packet_is_routed_once_from_each_router`.

**Cost.** On a network with over eight routers, a connection that keeps a superseded route through a later one loses packets while its host is stale.
