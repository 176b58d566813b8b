# R2 = P1: gateways on old disks served a former owner

**How it showed.** With no control plane, two gateways rebooted on old disks and vouched for each other, even beside three current ones.
An address's former tenant, on a stale host, got up to 40 of 40 datagrams.

**Cause.** The majority was counted in the old config, which also decided who was heard. Hosts knew better, and were not asked.

**Fix.** API servers write the global key `released`: a revision that every gateway has had on disk, raised past each release of an address, at the latest
with its next grant. Relays tell every agent, and agents log it. A gateway whose log ends before it has an old disk; no intact one can.
A rebooted gateway asks every agent that it knows or hears, and hosts without current config tell it unasked. One witness has a veto, even a late one.
A witness that has rotated its keys since cannot open the question, and objects in the clear, quoting the question's tag.

Two other rules were weighed. A veto by anyone who is ahead would darken intact gateways after each power cut under load.
Resting an address until its former host has the release would let one cut-off host keep it for ever.
A first version waited 1.25 s for a relay and then 1.1 s for witnesses, and failed the simulator's audit; both are now shorter.

**Narrowed again.** A gateway's veto was lost at its restart, if the witness had gone. It is now in `restore.note`. And the former tenant's host, which hears no relay, now learns
of the release from the gateways, and so is itself a witness against their old disks.
That [outlasts its agent](T41-host-forgets-a-veto.md), like what witnesses have said of its own config (`and_so_it_does_after_its_agent_has_restarted`).
A vetoed gateway kept the veto to itself, so another that did not reach the witness served. Its reports now pass it on to any that is unconfirmed (`a_gateway_passes_a_veto_on_*`).

**No fix is possible** for the rest. Take gateways G and a host H, which reach only each other. In one history the power failed on Monday and returned on Friday.
In the other the address went to another tenant on Tuesday while H was cut off from all others, and on Friday G came back on Monday's disks.
G and H hold the same bytes and hear the same packets. Promise 5 demands delivery in the first, and promise 2 forbids it in the second.
`old_disks_that_nobody_contradicts_look_the_same_as_a_power_cut` plays both, and compares all that is said.
Waiting for H before the address is given again would not do: H's disk can go back too, and any dead host would keep its addresses.

**Test.** `witnesses::gateways_on_old_disks_*`, `stragglers::a_veto_*`, `stragglers::the_former_tenants_host_*`, `a_witness_*`, and `reboots::a_gateway_with_an_old_disk_*` on real processes. The simulator now gives any number of gateways old disks.

**Cost.** A gateway that has only disks to go by returns after about 1.4 s, as before. While hosts have no current config, each sends each gateway four small packets a second.
Gateways log every revision, and the store has up to one more write a second for each API server. A liar can keep a rebooted agent dark until the store is back.
One old gateway that is cut off from every witness now serves, where it used to wait for a majority: that is the price of Re. New fields and a new probe, all optional.
