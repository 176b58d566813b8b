# The store's client

It lies on the path of every change. It must also say truthfully whether a write happened, and
whether a quiet watch is current.

## Our own few calls

The `etcd-client` crate needs `protoc` on the build machine. Its channel also reconnects by itself,
so a caller cannot tell "never sent" from "answer lost", which is the difference between 503 and
504. The client declares the dozen messages that it needs, and uses tonic over one HTTP/2
connection that it opens itself.

etcd's "database space exceeded" looks like a refusal. But etcd also says it of the write that it
applied as it crossed the quota. So after that error, as after a timeout, the client looks for its
own random mark on the tenant's head.

## Knowing that a watch is current

| option | |
|---|---|
| Compare with etcd's revision | Other users of a shared etcd move it, and our watch never gets there. |
| Ask for a progress notice | A second round trip, through code that has had bugs. |
| **Put one key, the tip, in every transaction** | One more put a write. It is not compared by version, so writers do not conflict. |

The tip holds the epoch, which every write must check anyway. One read of it gives a revision that
every feed will reach. And etcd's count of its puts shows a missed transaction for nothing.

## Tuning etcd

`cargo bench -p meshgate-cli --bench store -- load`: 300,000 records, mutual TLS, 16 followers, 64
writers. Three rounds, three variants at a time, at a machine load of 85 to 170 from other work.
Compare only within a group.

| | p99 at 500/s, ms | most writes/s | etcd CPU a write at that rate, µs |
|---|---|---|---|
| **GOGC=200, 8 threads** | 31, 5.8, 4.5 | 4,006, 2,951, 2,931 | 811, 832, 874 |
| GOGC=100 | 27, 6.0, 6.0 | 3,141, 2,602, 2,198 | 853, 890, 929 |
| 32 threads | 29, 5.8, 4.3 | 3,180, 2,445, 2,683 | 798, 822, 918 |
| | | | |
| 4 threads | 10, 47, 12 | 2,896, 1,903, 5,329 | 826, 815, 775 |
| backend commit every 10 ms | 11, 35, 18 | 3,558, 2,519, 6,065 | 909, 917, 899 |
| backend commit every 1 s | 10, 32, 13 | 2,772, 1,935, 5,888 | 896, 804, 891 |

I expected the backend's commit interval to set the p99. No setting moved it as much as the
machine's load did, so that one stays at its default. GOGC=200 and 8 threads won on throughput in
all three rounds. A quiet machine might show more.

Run alone, at a load of about 90: a snapshot took 1.0 s (0.7 to 2 s over all runs). At 500 writes a
second, a write reached the last of 16 followers in 2.0 ms (p99 28 ms). The most was 10,700
transactions a second (p99 14.5 ms). At the low rate etcd spends 2 to 5.5 ms of CPU a write, all
three members together, against 0.9 ms when busy.

Not measured: watching a follower instead of the leader, and the gain from keeping HTTP off etcd's
gRPC port, which etcd's own start-up warning advises.
