# R1: after a restore, one address led to two tenants (partly open)

**How it showed.** A gateway and a host that were enrolled after the backup, or cut off, kept an address for its later tenant, whose VM got a quarter of the datagrams. `status` exited with 0.

**Cause.** Relays only closed an unknown agent's stream, and the other gateways ended the hold-down by their own clocks.

**Fix.** A relay in a later epoch tells an agent that it does not know (`Erased`), unless its store has nobody and so has merely been wiped. The other gateways say the same.
The agent carries no public address and fails `/healthz`, and logs a relay's word. `status` names it. An address that was another tenant's rests until a
hold-down after every enrolled gateway has the epoch, and floating IPs read `DOWN` until they all have. That alone left the cut-off gateway delivering to the later tenant.
So a gateway also stops once it has heard no relay for a hold-down, and reaches only a minority of the fleet; [W1](W1-dead-hosts-stop-gateways.md) narrowed that.

**Narrowed again.** The rule is now that no address is carried for its next tenant while any gateway may carry it for its last. Five ways round that were closed:

- A wiped store forgets a gateway. The others now remember it, and wait until a relay has told it or it is enrolled again.
  A first version missed an enrolment that was retired at once, since relays merge the two. Gateways are now sent retired names.
- A gateway forgot a release after one hold-down, although another had never had it. It now remembers for as much longer as the slowest has lagged.
- A gateway that could not tell who had an address stopped doubting by its own clock. It now waits for the others too.
- An enrolled gateway that heard no relay only withdrew when another showed it a later epoch. It now stops.
- A restart began a cut-off gateway's hold-down again. `restore.note` now has the time, and the hosts count as lost until they answer.

**Broken again.** Only the gateways that had known a forgotten one waited for it. One that was new, or on an empty disk, took the API servers' word that the hold-down was over, and carried
the address for its next tenant. Reports between gateways now say who still waits, and such a gateway asks the others first, for a second at most.

**Narrowed once more.** The argument below did not cover a gateway that reaches a host which has the restore. A host's word stopped no serving gateway, since a thief could give it. But each host's share of the keys has
[the relays' signature](W2-forged-objection.md) of the epoch. A gateway with stale config now asks ten hosts a second, in turn, and stops on that signature. A current one asks nobody, and a host replies only after a restore.
A cloud from 0.1.0 has no signer until its first rotation. Test: `stragglers::a_cut_off_gateway_stops_when_a_host_proves_a_restore`, `but_not_on_a_hosts_bare_word_*`, and `a_gateway_that_reaches_only_hosts_stops_after_a_restore` on real processes.

**No fix is possible** for the rest. A gateway and most of the hosts reach only each other and the outside. In one history the control plane is dead, and in the other it has restored the store.
They hold and hear the same. Promise 5 demands the later tenant's packets in the first, and promise 2 forbids them in the second. They go on, while no other gateway carries the address.
A gateway that has lost its config together with the store, and reaches none that has kept it, knows of no forgotten one, and does carry it. Refusing such a restore would leave a cloud without a store for as long as a gateway is dead.
`a_gateway_that_is_cut_off_with_most_hosts_cannot_know_of_a_restore` shows the rest.

**Test.** `revocations::an_agent_that_a_restore_has_erased_*`, `witnesses::an_agent_that_a_restore_has_erased_*`, `an_erased_gateway_*`, `a_gateway_that_is_cut_off_with_a_minority_*`, `restores::an_address_of_another_tenant_rests_*`,
`restores::a_gateway_that_remembers_nothing_waits_*`, and `stragglers::*`.

**Cost.** If the control plane and most of the fleet are lost together, the rest lose the outside 20 minutes later, until a relay is back.
A dead gateway keeps such addresses dark until it is retired, and so too a whole gateway that has lost its disk. A forgotten one must be enrolled for that. All floating IPs read `DOWN` while an enrolled gateway
lacks the restore, since the API cannot tell which changed tenants; for a forgotten one only `status` fails. A new gateway in a cloud that was ever restored serves up to a second later. Two optional messages, a field in reports, a warning, and two fields in `restore.note`.
