# BB1: a boot reserved the ports of flows that had expired

**Found by** an outside test of the fixes for K8 and K37.

**How it showed.** A VM had sent one-way UDP from fresh sockets, and booted in an outage of the store. Only 66 of 240 new flows passed. K8's fix caused that.

**Cause.** Gateways keep an unanswered flow for as long as a stream, and the boot reserved all that they had.

**Fix.** It goes by the idle time that is on record.

**Test.** `a_boot_reserves_no_port_of_a_flow_that_has_expired`.
