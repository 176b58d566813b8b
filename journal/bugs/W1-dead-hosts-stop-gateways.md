# W1: hosts that were switched off stopped every gateway in an outage of the store (partly open)

**How it showed.** With the store down and most hosts switched off, the gateways went out of service after one hold-down, although they heard the relays and each other.
Hosts that had lost their last VM long ago counted too.

**Cause.** [R1](R1-restore-misses-agents.md)'s fix took silent hosts for proof of a cut, behind which the store might be restored.

**Fix.** A gateway stops only if it also hears no relay and misses another gateway. A silent host that has no VM with a public address counts on neither side.
A probe now also follows a host to a new tunnel address.

**No fix is possible** for the rest. In one history every relay, a gateway and most hosts are dead. In the other they are cut off, and restore the store. The gateway hears the same.
Promise 5 demands its packets in the first and promise 2 forbids them in the second, so it stops.
The other gateways now keep the address from its next tenant meanwhile. That does not make it safe to go on: the API shows the address as that tenant's, whose packets would reach the other's VM for good.
[Hosts' proof of a restore](R1-restore-misses-agents.md) does not help here: the hosts that it still reaches have no relay in either history.

**Test.** `witnesses::hosts_that_are_switched_off_*` (three). `the_last_gateway_goes_on_when_every_relay_and_most_hosts_are_dead` is expected to fail.

**Cost.** R1's remainder now includes a gateway that is cut off together with a relay, or with all other gateways.
