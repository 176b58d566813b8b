# R1: after a restore, one address led to two tenants

**How it showed.** A gateway and a host that were enrolled after the backup, or cut off, kept an address for its later tenant, whose VM got a quarter of the datagrams. `status` exited with 0.

**Cause.** Relays only closed an unknown agent's stream, and the other gateways ended the hold-down by their own clocks.

**Fix.** A relay in a later epoch tells an agent that it does not know (`Erased`), unless its store has nobody and so has merely been wiped. The other gateways say the same.
The agent carries no public address and fails `/healthz`, and logs a relay's word. `status` names it. An address that was another tenant's rests until a
hold-down after every enrolled gateway has the epoch, and floating IPs read `DOWN` until they all have. That alone left the cut-off gateway delivering to the later tenant.
So a gateway also stops once it has heard no relay for a hold-down, and reaches only a minority of the fleet; [W1](W1-dead-hosts-stop-gateways.md) narrowed that.

**What is left.** A gateway and most of the hosts, if they reach only each other and the outside, hear the same whether or not the store is restored. Without a restore promise 5 demands that they
go on. So they do, as does the only gateway that its config lists, and the later tenant gets what the border sends that way. `a_gateway_that_is_cut_off_with_most_hosts_cannot_know_of_a_restore` shows it.
A restart also begins a stopped gateway's hold-down again. Sending them word by way of the border router was not tried: nothing makes it route a packet to that gateway.

**Test.** `revocations::an_agent_that_a_restore_has_erased_*`, `witnesses::an_agent_that_a_restore_has_erased_*`, `an_erased_gateway_*`, `a_gateway_that_is_cut_off_with_a_minority_*`, `restores::an_address_of_another_tenant_rests_*`.

**Cost.** If the control plane and most of the fleet are lost together, the rest lose the outside 20 minutes later, until a relay is back.
A dead gateway keeps such addresses dark until it is retired. All floating IPs read `DOWN` meanwhile, since the API cannot tell which changed tenants. Two optional messages.
