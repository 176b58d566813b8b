# A receiver takes a port that has been bound elsewhere

- **Found by** an outside test of relays and stale hosts.
- **Seen:** after an evacuation the old VM ran on, and a current host delivered its packets beside the new VM's.
- **Cause:** the receiver looked for an older binding only if the sender lacked a revocation, and a change of host is none.
- **Fix:** it also looks if the sender lacks a version that the receiver has had for a second (`tables/ages.rs`). What a VM has sent just before its move still passes. A cached verdict obeys that too.
- **Test:** `a_port_that_is_bound_elsewhere_reaches_nobody_from_its_old_host`, and the case SH3.
- **Cost:** one more lookup for each packet of a host that is over a second behind.
- **Not built:** a time for each port's move, as gateways have. A host's row for a port has 32 bytes, and no room for it.
