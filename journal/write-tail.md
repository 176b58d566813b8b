# The tail of a write

At 4,000 hosts a write took 5 ms at the median and about 100 at p99, which was most of the p99 of the time to effect. At 320 hosts its p99 was
8 to 10. With every file in memory it was still 89, so the disk was not the cause.

## The trace

A throw-away build logged the time at which the benchmark sent each write, the API server read it, its transaction left and was answered,
and each relay saw it. This is `corvale` at half scale, 2,000 hosts and 45,000 VMs, on 16 cores of a shared machine: 14,492 writes, in ms.

| stage | p50 | p99 | slowest |
|---|---|---|---|
| to the API server | 0.19 | 1.5 | 11 |
| the tenant's queue, and deciding | 0.25 | 8.0 | 156 |
| **the store** | 1.99 | **36** | 172 |
| to the reply, and to the caller | 0.06, 0.17 | 1.3, 1.8 | 10, 16 |

I had expected conflicts between API servers, or Go's collector. There were three conflicts. A list of the slow transactions gave the answer: one came
every 280 ms, and took 30. So something slept for 250 ms, and then held the store for 30.

## Two reads that stopped every commit

**The search for prefixes.** The leader's supervisor looks for each `--store-prefix` four times a second. It read one key from a range without an end.
But etcd counts all keys of a range, whatever the limit, and holds its index locked meanwhile. So the stall grew with the cloud. The supervisor now
remembers where each prefix's epochs lie, and reads only between them (58477e50). Followers learn that early, so that a new leader has no such read to make.

**The hash.** Each supervisor has all members hash their databases, every 3 s for each MiB. etcd locks its index and then its database for that, and
writes stalled for 135 to 250 ms, about once a minute. `etcd/hash.go` computes the same value from a snapshot.

The first version of that was wrong, although it passed its own test against etcd's hash. After etcd has saved its write buffer, a snapshot still gets
a copy of it until the next write, and so saw some entries twice. Sound members of an idle store then differed. Four of the store's damage tests failed before it was merged.

| write p99, ms | half scale, shared machine, one run each | 4,000 hosts, quiet machine, alternately |
|---|---|---|
| before | 94, 51, 58 | 118, 96, 98 |
| the search alone | 36, with one hash in 26 s | not run |
| and the hash | 17, with the store's files in memory | 15.1, 13.5, 15.3 |

The last column is seed 811 at 20,000 connections a second. Its time to effect fell from a p99 of 216, 123 and 160 ms to 65, 72 and 62.

## What is left: the wait for a core

`perf` showed etcd's threads running for 3.4 s and waiting for 12.4, in 5 s. They share the lab's cores with relays, gateways and guests. One half-scale run
changed the priorities every 2 s, with about 3,300 writes under each:

| priorities | write: p50, p99 | until the last relay has it: p99 |
|---|---|---|
| **all alike** (kept) | 4.2, 16.7 | 20 |
| relays nicer, and the rest with slices of 0.3 ms | 3.9, 13.7 | 28 |
| relays under `SCHED_IDLE` | 3.0, 10.0 | 28 |
| store, API servers and their caller in real time | **1.9, 4.2** | 16 |

So when it need not wait for a core, a write is at its floor of about 2 ms. The files were in memory. With them on the shared disk, and before the fixes, that
median was 2.2. The launcher does not use the last row. It gains only 4 ms up to the relays, the gain would be the lab's, and in real time the API server's
own niceness for floods and large reads would mean nothing.

## Work in proportion to the cloud

`writer/tests/writes/scaling.rs` counts the look-ups of 21 everyday writes, among 200 VMs and among 9,000. It sees the tenants' maps, and not etcd. Only a router's reply grows,
because it lists the router's public addresses. One more walk was found by reading: every 30 s, the task that publishes commits went through all ports for a gauge.
Another thread does that now. Its gain was not measured.

## 1,000 boots at once

**The aim of 200 ms is missed.** On 400 hosts the p99 was 279 ms with the two fixes above, and 306, 267 and, beside a test suite, 469 with later changes. On 2,000 hosts it was 590 before
any of them, and 724 afterwards, in a run that shared its cores with tests. A storm on open connections, on 400 hosts:

| ms after it is due | |
|---|---|
| 12 | all requests have been read |
| 39 to 48 | the first 512 are decided, and then saved |
| 120 to 128 | the rest. Their thread ran for 32 ms, and waited 37 for a core |
| 147 | 98% of the replies have left |
| 250 to 280 | the last probes pass. This part was not traced |

A decision takes 55 to 70 µs, and its profile is flat: a quarter for the indexes, a fifth for the reply, a seventh for NAT ranges. Deciding during the
previous commit would hide only 10 ms, so that is still not built. The benchmark used to start a thread for each boot's timer, and now shares one. That showed no gain.

## An API server's memory

**The aim of 300 MiB is missed.** These are two servers' resident MiB with 90,000 VMs in 3,000 tenants, 24 s after the load, one run each.

| | MiB | |
|---|---|---|
| before | 653, 680 | |
| **with the four changes below** | **483, 501** | the peak during the load is still about 1,000 |
| and without transparent huge pages | 434, 408 | not taken: a boot's decision took about 85 µs and not 62 |

- Each resource took 608 bytes, as a port does, although half of them are rules of 216. Each is now boxed.
- An index entry took 40 bytes, and most now take 18.
- A write queue kept its own copy of its tenant for up to 10 s, and now frees it when the feed catches up.
- The copy of the store is built on one thread, so that it has the allocator's pages to itself.

They were not measured apart. I took the third for the cause of the peak, and the peak did not move. My first readings showed no gain at all, because they came
too early: 160 MiB go back only when the runtime's idle threads end, after 10 s. A counting allocator now finds 275 MiB live, so the aim needs smaller ports, and no tuning reaches it.

## When the leader fails

At half scale, writes stalled for 84 ms after the leader's death and for 398 after its freeze. The latter is timers: up to 100 ms to the next ping, 150 for its answer,
and 125 for missed heartbeats. Shorter ones would save under 100 ms, and [cost needless failovers](failover.md) when they were tried for relays. A call to a frozen API server waits until the
benchmark's stand-in for a load balancer gives up on it, after 0.8 to 1 s. No change to the product can shorten that.

A leader with a slow disk needed further syncs to hand over. Its successor now stands for election without it. In `benchmarks/half-dead`, with syncs of 100, 300 and 500 ms, another member
led after 0.81, 0.83 and 0.81 s, in one run. [Before](half-dead.md) it took 0.7, 1.3, and 1.8 to 2.3. A leader that is starved or far away is still asked: it sends
entries all the time, so a follower's log may be too short to win.
