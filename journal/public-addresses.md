# Granting public addresses and NAT ranges

The rule: nothing public gets a new owner until every gateway has confirmed its release. (The rest that
follows, and the choice of an address, [changed later](hold-down.md).) These
choices were argued, not built twice.

## Remembering a release

Gateways confirm store revisions, and a writer does not know its revision until it is saved.

- **Remember releases in each server's memory.** A server that restarts must then suspect everything
  that is free. If a gateway is down too, no VM can get a range. Two ordinary faults would stop boots.
- **Leave a mark in the store.** Chosen. A released address keeps its key, and released ranges become
  a record in their tenant. Each mark carries the tenant's version, which the writer does know. Every
  server maps revisions to versions from its feed. After a restart only the marks are suspect.

Address marks are deleted once they are cleared, and range marks by the tenant's next grant, so
neither piles up. The epoch that all gateways have confirmed is stored for the same reason: otherwise
every restart after a restore would need all gateways up.

On a small real cluster, a released address could be claimed again after 1.08 to 1.24 s (four tries),
of which 1 s is the hold-down. With one gateway paused, the claim still got 409 after 8 s, and
succeeded 1.1 s after the gateway woke.

## Choosing a free address

If every claimant takes the lowest free address, all concurrent claims collide, on one server as well
as on two. A counter or a block leased to each server would need an owner and a recovery. A search
that starts at a random place needs neither: in a pool of 131,000, two claims in flight rarely meet, and
the guard catches those that do. The cost is that addresses come out in no order.

My first version reached its random start with `Iterator::skip`, believing that ranges skip in one
step. A profile of a bulk load showed 13% of the server's CPU there. It now uses arithmetic.

## Ranges

An address is 1,008 blocks of 64 ports. A grant takes the lowest fit on the router's oldest address
with room, so newer addresses empty and can be given back. My first version looked at every address
of the router for each grant, and I guessed that a few hundred would not matter. With 90,000 ports
behind one router, and 900 addresses, loading took 19 s. Commit c67b321 keeps a set of those with room.

When no range can be had, the binding still succeeds. Refusing would turn a shortage of public
addresses, or the seconds after a restore, into failed boots and failed evacuations.
