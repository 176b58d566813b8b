# D2: one VM stalled its host for all tenants

**How it showed.** A VM sent 65,000-byte fragments to a network with an MTU of 68, and another tenant lost 86 to 96% of its pings.

**Cause.** Work was counted in packets read. One small first fragment released a megabyte of held ones, which took 50 ms and was charged as 1 ms.
The debt was forgiven when the tenant's queue emptied, and the direct path read the clock once in 32 packets.

**Fix.** The API's least MTU is 576. One event makes about 512 fragments at most. A packet is charged for all that it causes, and the debt stays while anyone
else waits. The direct path reads the clock after each packet that causes several.

**Test.** `one_small_fragment_releases_a_bounded_amount_of_work`, `a_tenant_pays_for_a_costly_packet_although_its_queue_is_then_empty`.

**Cost.** An MTU under 576 is refused. Of many held packets that all need cutting, the later ones are dropped.
