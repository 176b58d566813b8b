# R34: the benchmark took a detour for a loop

**How it showed.** Two overloaded runs of [R22](R22-failover-storm.md) each counted one `looped` packet. Their reports are lost.

**Cause.** A call to a floating IP turns at a gateway, and the judge allowed no further hop to any gateway. A detour is such a hop, and gateways take detours to hosts that answer late.
The product does not loop: the second gateway sends only to a host, and no host passes such a packet on. The simulator's judge knew of detours already.

**Fix.** The gateway at which the call turns may send it to one other. A third gateway, a way back, a second copy or a further hop is still a loop.

**Test.** `a_call_to_a_floating_ip_may_turn_at_a_gateway_once` for the judge. `a_call_to_a_public_address_takes_a_detour_once_even_while_its_vm_moves` shows the product's hops.

**Cost.** None.
