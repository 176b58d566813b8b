# CE3: fragments without a checksum mixed at a VM's second server

**Found by** an outside test of [K9's fix](K9-fragment-numbers.md).

**How it showed.** A VM had used all its numbers towards one server. A second server's program then read a datagram that was made of two.

**Cause.** A gateway remembered only as many datagrams for a VM as that has numbers, although each server has its own. Beyond that it let them pass unremembered, and since that fix whole datagrams filled the limit.

**Fix.** Only its tenant's share limits such a VM, and its fragments are dropped if they cannot be remembered.

**Tests.** `datagrams_without_a_checksum_to_one_server_end_no_rest_towards_another`, `what_cannot_be_verified_passes_only_if_it_is_remembered`, and the case CE3.
`one_tenant_leaves_room_for_the_next` now sends IPsec, which still passes unremembered.

**Cost.** At its tenant's limit, that VM's fragments with a checksum are dropped too: a later one does not show which kind it is.
