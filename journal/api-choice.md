# The API: Neutron v2.0, and how a request becomes a change

## Which API

A cloud operator does not adopt a network on its own. Nova must plug VMs into it, and tenants
already have scripts. So the question was what those can talk to.

| option | for | against |
|---|---|---|
| An API of our own | Small, and shaped like our model | No client exists. Nova would need a driver. |
| A plug-in under a real Neutron server, as OVN and MidoNet do | All of Neutron's API for free | Its database becomes a second source of truth to keep in step. Its servers sit in the path that we time. |
| **Serve Neutron v2.0 ourselves** | Existing clients work. One store. | We must match a large and loosely written contract. |

We built only the third. Before that we pointed real clients at a stub and recorded what they sent.
That showed the size of the job:

- The `openstack` command needs no identity service, but Terraform cannot work without one. A
  single Keystone call, the token request, is enough for it.
- A name must get 404, not 400, where an id is expected. Clients try that first, then filter.
- Nova's live migration announces the destination before the VM moves. That is our chance to load
  the tenant and copy connections ahead, so its port bindings became our own way to move a VM.
- The stub, which checked nothing, passed 60 of the 118 Tempest tests that ran. Read any score against that.

Now 106 of the 108 tests that need neither IPv6 nor an admin pass (`make tempest`).

## A tenant is a persistent map

Writes to one tenant share a store transaction. Each must see those before it. A failed one must
leave nothing. A lost race undoes them all. Meanwhile readers must see only what is committed, and
one reader may spend 0.3 s listing 40,000 ports.

An undo log under a lock would make that reader stop all writes. Two copies would double the memory
and apply each change twice. We built neither. With persistent B-trees (`imbl`) a copy is a few
pointers: a reader keeps one, and undo is dropping one. The price is copying a path of tree nodes on
each write, so we measured that price where it is worst, with one write to a transaction.

`cargo run --release -p meshgate-neutron --example write_cost`. One router, 15 ports to a network,
every port bound and given NAT ranges. Measured at c67b321 on a shared, busy
machine, so each cell has two runs.

| ports | load, s | boot, µs | move, µs | delete, µs |
|---|---|---|---|---|
| 400 | 0.01 | 21, 26 | 27, 14 | 12, 12 |
| 4,000 | 0.10, 0.08 | 41, 28 | 16, 16 | 18, 19 |
| 40,000 | 0.96, 1.18 | 39, 58 | 20, 32 | 22, 35 |
| 90,000 | 2.3, 2.2 | 71, 42 | 33, 20 | 40, 24 |

A tenant must take 5,000 writes a second, which allows 200 µs each. That is enough room, so we stopped.

### The first measurement was not flat

At cf3300b the last row was 19.1 s, 494, 253 and 226 µs. We had indexed the things that we expected
to hurt: free addresses are kept as merged runs, and overlap among 2,700 subnets on a router is two
look-ups. `perf` put three quarters of the time elsewhere, in placing NAT ranges and the look-ups under it. A
router needs one public address for 100 VMs, so this one had 900, nearly all full. Each grant walked them
all, and so did each move. Commit c67b321 keeps an index of the addresses that have room.

Some writes still cost more than their own size. Turning source NAT on rewrites every bound port behind
the router, because each gets ranges. A route edit rewrites the router's whole list. A port that names
no subnet passes over its network's full subnets.

## Smaller choices

- **Refuse, never ignore.** A mistyped filter that is ignored returns everything, and a script may then
  delete it all. An IPv6 rule that is stored and not enforced is a lie about a firewall.
- **A binding to an unknown host gets 400.** Neutron answers 200 with `binding_failed`. A typing error
  would then cut off a running VM.
- **The default group has fixed ids.** Neutron creates it during the first *list*. A read that writes
  would need a second path through the commit logic. With fixed ids a reader is shown the group that
  the first write will store. One gap remains: until that write, an admin can list another
  project's default group, but cannot fetch it by id.
- **Admins are not stopped by quotas.** They could raise them anyway, and loading a 40,000-port tenant
  then needs no extra step. Nova creates ports with the user's token, so quotas still hold there.
- **Isolation is one line, not a check in each handler.** A member's write always goes to the member's
  own tenant, whatever it names, and a handler can see no other.

## Wrong guesses

- We took subnet pools and `/service-providers` for things that only Tempest wants, and left them out.
  Then `openstack project cleanup` stopped halfway, logged a 404 and left the rest. It needs both.
  With them, and the next point, Tempest went from 101 to 106.
- We checked that every PUT has a JSON object for a body. Tempest adds a tag with the JSON *string* `"null"`.
- The first generator of random requests started from empty tenants. In 36,000 requests it never once
  edited a port forwarding, which needs six other things in place. We knew because the test fails if
  any kind of request is always refused. It now starts from one of everything.
- An index made an admin's `?port_id=` (floating IPs that lead nowhere) return nothing, and
  `?binding:host_id=` miss ports on a host that had been removed and enrolled again. Reading the code
  found both. No test had.

## The tests can fail

We broke one thing at a time and ran `cargo test -p meshgate-neutron`.

| broken | tests that failed, of 37 |
|---|---|
| An id's tenant is not compared with the caller's | 1 |
| A member may read any tenant | 3 |
| A member's write goes to the tenant that it names | 4 |
| Deleting a port leaves its floating IP | 3 |
| A failed request is not undone | 16 |
