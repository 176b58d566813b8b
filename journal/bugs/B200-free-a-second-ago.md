# B200: after a restore, a gateway that had missed the last second led another tenant's address to the backup's VM

**How it showed.** In a unit test, in an attack on [B110](B110-second-gateway-ahead.md). In the last second before a restore a free address went to a VM, and one gateway carried it. The other had missed that, and took its config for current.
The backup had the address for another tenant, whose VM got the replies there (promise 2). Within a tenant the same happened to floating IPs and NAT ranges, until the first gateway had the restore.

**Cause.** Config of under 1.2 s counted as proof that an address was free. Only what a VM had kept waited for a gateway that was further on, and that one answers "unsure" about another tenant's address.

**Fix.** Beside other gateways, an address that the note lacks rests unless all report that they were no further on. That was already so after stale config.
Ports that it has seen free wait for the answer of each gateway that it hears and that was further on. They are carried until it hears one, as in [N72](N72-missed-move-of-a-floating-ip.md).

**Test.** `an_address_that_it_has_seen_free_rests_unless_no_gateway_was_further_on` and `so_do_ports_that_it_has_seen_free` failed before.

**Cost.** Such an address waits for the next reports, half a second. If a gateway was further on, it waits for the hold-down. If one is dead, it waits until that is back and was level, or until a hold-down after it is retired. Free ports wait up to 4 minutes for one that was further on and cannot say. No format changes.

**Attacked.** In unit tests. Each test fails without its half of the fix. Two more roads were open: [B250](B250-erased-gateway-was-further-on.md) and [B251](B251-tenant-that-had-long-left.md).
No address stayed dark beyond the cost above, which had been put too low for a dead gateway: `an_address_that_was_free_is_carried_once_a_dead_gateway_is_accounted_for`.
