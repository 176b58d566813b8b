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
