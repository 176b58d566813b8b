# T23: a stolen gateway can speak for a VM to a gateway that has not heard of it (open)

**How it showed.** In a test, a gateway whose config lacked the thief let out its packet from a VM's floating IP.

**Cause.** The fix of [T5](T5-stolen-gateway.md) refuses the gateways that the config lists. Any other sender passes for a host, since hosts and gateways use the same outside key.
So the victim must have heard no relay since the thief was enrolled.

**Fix.** None yet. Refusing senders that the config does not name would cut off a VM that has just moved to a new host, which promise 5 forbids.
A fix needs the role in the agent's id or in its share of the keys, and so new ids for the gateways that exist.

**Test.** `a_stolen_gateway_cannot_speak_for_a_vm_to_one_that_has_not_heard_of_it`, which is expected to fail.

**Cost.** None.
