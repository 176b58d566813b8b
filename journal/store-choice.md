# Which store, and who watches it

Promises 1 and 5 need a replicated log with transactions, and a way to follow it in order.

| option | for | against |
|---|---|---|
| Stock etcd | Transactions and ordered watches; years of fault testing; operators know it | Another process and language; see the two failures below |
| Raft embedded in our own servers (openraft) | No extra hop | Storage, snapshots and membership would be ours to get right |
| ZooKeeper, as in MidoNet | Proven in this role | A JVM; no resuming of a watch from a revision |

Only etcd was measured; the others were set aside by reasoning. Packaged builds would not do. apt
has 3.4.23, which has several known bugs that lose watch events, and PyPI has 3.5.1, whose members
can diverge. So `etcd/` pins 3.7.5 as a Go module. It had no Go source until [Y13](bugs/Y13-strangers-at-etcd.md), and builds cold in 18 s on
16 cores.

The experiments' sources are in `journal/spike/` at commit `ebc009f`. Three members, 3 cores each,
no TLS, on loopback of a shared machine. Cells give the range of three runs.

## Hosts cannot watch etcd themselves

| watchers | writes | put p50 / p99, ms | all delivered after, s | etcd cores, of 9 |
|---|---|---|---|---|
| 4,000 | 50/s for 5 s | 23-33 / 69-78 | 5.0 | 7.5-7.8 |
| 4,000 | 500/s for 5 s | 909-2,184 / 1,503-4,110 | 6.5-9.1 | 8.1-8.8 |
| 4,000 | 3,000, 64 in flight | 178-237 / 289-447 | 8.7-11.9 | 8.1-8.5 |
| 16 | 500/s for 5 s | 1.1-1.5 / 1.7-3.0 | 5.0 | 1.7-2.5 |
| 16 | 3,000, 64 in flight | 5.1-5.7 / 13-25 | 0.27-0.30 | 5.0-5.3 |

With 4,000 watchers etcd tops out at 250 to 380 writes a second. So relays watch, and hosts follow
relays. One shared prefix is the worst case, and the watching clients were nearly out of CPU too.

Overload showed as slow *puts*. From acknowledgement to the last watcher stayed within about a
second, so a test that timed only that would have passed.

## One counter for the fleet is too slow

Compare-and-swap on one key gave 759-926 a second; on 1,000 keys, 14,093-15,350. So each tenant has
its own version, and concurrent writes to one tenant share a transaction.

## etcd loses writes when a disk goes back

A and B have write X, and C lags. A is down, and B restarts. All three runs agreed:

| B comes back with | result |
|---|---|
| its own data | X is there |
| an older copy | B votes, and **X is lost** |
| nothing, as an existing member | B votes after some seconds, and **X is lost** |
| nothing, as a new cluster, before C starts | B votes, and **X is lost** |

The revision fell from 7 to 5, and later writes used 6 and 7 again. That is why there is a
[keeper](keeper.md), and why a feed compares each tenant's version and not only the revision.
