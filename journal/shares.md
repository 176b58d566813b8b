# Sharing the store, the API servers and the public pool

In a test, one member's login stopped all writes in the cloud, took an API server to 2.8 GiB, and emptied the
public pool. Each time the member was within its quotas, because those counted resources, and what ran out was bytes,
memory or addresses. [docs/limits.md](../docs/operating/fair-shares.md) lists the limits that came of this, and
[write-overload](write-overload.md) is about the store's time.

## One rule

- **A fixed limit for each project.** Simple, but 3,000 projects times any useful limit is far more than there is.
- **Capacity divided by the number of projects.** Each gets almost nothing, although most use nothing.
- **A project may hold no more than is free.** Chosen. Switches share a packet buffer this way (Choudhury and Hahne's
  dynamic threshold). It needs no count of projects, and a newcomer finds room. Its weakness is that projects which
  come one after another, and keep what they took, halve what is left each time. So the store lets one project have only
  a quarter of what is free, the pool keeps a reserve, and admins have their own account of memory.

## The store

The first plan was for API servers to add up the bytes of all records. But history, saved replies, half-empty pages
and other users of the same etcd fill it too. So a server takes etcd's own figure, which it already gets with every
status probe, and adds the commits that it has seen since. Without that addition the figure is a second old, and a
second of bulk writes is tens of megabytes.

A refusal for lack of room is not saved under its `Idempotency-Key`, unlike every other refusal that depends on the
state. Otherwise the refusals themselves would fill the store.

One store member with `--quota-mib 256`, and ports with 50 KiB of tags each. The three calls were made with curl:

| who has written all they can | store | another member's create | a move | an admin's delete |
|---|---|---|---|---|
| one project | 36 MiB | 201 | 200 | 204 |
| 13 projects | 155 MiB | 201 | 200 | 204 |
| an admin as well | 234 MiB | 503 | 200 | 204 |

Members could write again 6 s after the 4,757 ports had been deleted. Before, one project filled that store in 11 s,
and the admin's delete got 503 for ever.

A full etcd takes a transaction that only deletes. Ours all put the epoch key, by which followers see that they missed
nothing, and an exception to that would have weakened promise 1. So if the records alone exceed the quota, the
supervisor restarts etcd once with an eighth more.

## An API server's memory

Holding a list's place until the reply has been sent was the obvious fix, but a PUT that changes nothing shows the
whole group too, and an 8 MiB body of `{"a":0},` grows eightyfold when it is parsed. So every large body and reply is
counted in bytes, and a reply's count ends only when hyper drops its last byte. A tenant with 9,900 ports and a group
of 9,900 rules, on four cores, beside another that renames a network 80 times a second:

| | before | after |
|---|---|---|
| peak memory with 300 unread lists | 2,244 MiB | 418 MiB |
| the other tenant's write meanwhile, p99 (quiet: 2.5 and 3.9 ms) | 20 ms | 3.6 ms |
| peak memory with 200 unread GETs of the group | not above that | 580 MiB |
| the other tenant's slowest write meanwhile | 1,598 ms, and one 503 | 174 ms |

Streaming lists would need almost no memory for the reply. But a slow reader would then keep an old copy of the store
alive, whose size nobody can count.

At the limit on connections a server closes those of whoever has the most. Refusing new ones would let anybody shut it
without logging in.

## The public pool

The share used to begin at 30 addresses, which is all of a /27, and five projects' halves emptied a /24. It now begins
at 3, and an eighth of the pool is kept for those first three. After one project has taken and released all that it can
of a /27, 16 others still get an address; after eight have done so to a /24, 25 do. A project that releases one address
after another used to tie up half of the pool, and now ties up eight. The price is that a member on a small pool meets
its share sooner: 13 of a /27. An admin can set its quota.

With a gateway dead, 3,000 VMs that come and go now take 13 addresses of a /27, and another project's new VM has its way out.

**What we did not do is make the pool come back faster when that gateway returns.** Ranges take 4 minutes, and addresses
20 more. Before there was a hold-down it took 1.7 s. We looked at three ways:

- **Count the rest from the release.** But a gateway that seems dead may only be cut off, together with a host, and
  carry the old owner's packets until the moment of its return. Servers would then still answer after the rest.
- **Count it from when the old owner's host applied the release.** A host does not sync before it confirms, and a
  release does not record which hosts have used the address.
- **Have the gateway say for how long it was dead.** After a reboot only a wall clock could tell it.

Each gives up promise 2 in some case. And none would help with a short outage, since those addresses did carry traffic.

## Logins

A throttle that refuses, or that counts by name alone, lets an attacker lock a user out. One that lets a known right
password skip the line is no throttle, since the lack of a quick answer is an answer. So attempts on one name from one
address take turns, and a wrong one keeps its turn for 100 ms even if its client hangs up. Eight guessers got 12 tries
a second, down from 3,779, while `openstack network create` by the same user from the same address took 2.0 s instead of 1.5 s.
Over 300 guessers at the user's own address would make it wait for more than 30 s, and get 429.

## Relays that cannot write

A read-only proxy in the supervisor would have put a hop into every change's path, so we use etcd's own access control.
Three things were not obvious. A relay's certificate also opened the Raft port and the supervisor's port. A follower
passes on a request to promote a learner without the caller's name, so that must go to the leader. And the lab's cuts
tell callers apart by their certificates, so a reader still needs a name of its own.

## Checked again on the running programs

`benchmarks/greedy-tenant` repeats those attacks. [The results](figures-0.2.0.md#a-greedy-tenant) agree with those above, with one
exception. A PUT that changes nothing, on a group of 9,900 rules and with `?fields=name`, took 77 ms of a server's main threads and was never refused.
The limit counted the reply's bytes, but the whole group is rendered first and shortened afterwards. A replay under an `Idempotency-Key` was not
counted at all. Each write now counts by the larger of its reply and the resource that it shows, and a large one leaves the main threads.
