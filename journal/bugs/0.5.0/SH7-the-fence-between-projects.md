# The fence between projects leaked, and broke promise 5

- **Found by** an outside test of relays (SH7), and by a review of the known issues (KN1, KN112).
- **Seen:** a host that had heard no relay for 3 s was to deliver nothing between projects. It let a new port through, and any port if one stale gateway or relay was cut off with it. In a cloud without gateways, the death of the relays stopped every shared network.
- **Cause:** no host can tell an outage from a partition that has left it some company. The fence only covered for addresses that changed projects too early.
- **Fix:** [an address now stays its project's](KN1-announced-address-in-a-partition.md), and the fence is deleted. Promise 5 has no exception for shared networks any more.
- **Test:** `a_host_that_hears_nobody_goes_on_between_projects_even_after_a_restart`, the simulator's audit without its excuse, and the cases `isolated-host` and `no-gateways`.
- **Cost:** a host that hears no current agent obeys its last *rules* between projects too (KN1c). [That cannot be helped](../0.3.0/two-hosts-without-relays.md): it gets the same bytes as in an outage, in which it must go on. A host that reaches a current gateway closes [its gate](../../the-gate.md).
