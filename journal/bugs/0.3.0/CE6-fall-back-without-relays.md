# CE6: a guest that falls back to a host without relays is cut off (partly open)

**Found by** an outside test of [BC3's fix](BC3-called-off-move-at-a-stale-host.md).

**How it showed.** A guest ran on its new host for 0.1 s and fell back, and the move was called off. None of its connections worked until its old host heard a relay.

**Cause.** The new host had frozen the port there. BC3's fix only lets a port that still serves accept a later generation. A frozen one serves again only under a binding from its config.

**Fix.** While the guest's process is there and its config shows no later binding, the frozen host asks a gateway and another host of the tenant whether the port has stayed, from the third second on.
An answer with a generation above the one that froze it shows that this move was called off. The host then lifts the port's freeze, and routes its own VMs' packets there again.
A later move has a higher generation, so a late answer lifts nothing. The table thaws only when the guest speaks, as after any fall back.

**Tests.** `a_guest_that_falls_back_to_a_host_without_relays_goes_on_once_the_move_is_called_off`, and the case CE6b.

**Cost.** Two messages a second for each such port.

**Not taken.** Refusing pulls below the answered generation. A stolen host could then name a huge one, and keep a VM's flows from its next host. A late pull may freeze the port again, and the next answer undoes that.

## What remains

Datagrams through NAT. The guest's other copy may have opened or kept flows on the same ports, so the table needs a term (rules 4 and 5). The model finds a second translation without either clause, `thaw` or `grant`.
Only the store draws terms, and this host does not reach it. The case CE6a is expected to fail.

A tenant without a public address or a VM on another host has nobody to ask. Its VM stays frozen, also for its neighbours on that host.
