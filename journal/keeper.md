# Keeping an old disk from voting

Bare etcd lost an acknowledged write in 3 of 3 tries when a member came back with an old or empty
disk ([store-choice.md](store-choice.md)). The keeper must stop that, and still let an ordinary
restart be ordinary. [docs/store.md](../docs/operating/store.md) has the resulting rules.

## Telling a current disk from an old one

These were weighed by reasoning; only the last was built.

| option | why not |
|---|---|
| Doubt every restart | Safe. But with one member down, a second one's restart would stop the store until the first returned. |
| Count starts, on the disk and outside it | A copy taken during the last run has the right count. |
| Note the log's end at a clean stop | SIGKILL leaves no note, and that is the common case. |
| Pass Raft traffic through the keeper, and note each acknowledgement first | Exact, but adds a hop to every write. |
| **Follow the log file every 50 ms, and note what a copy cannot have** | |

The position catches any rollback older than 50 ms, however it was made. Inode numbers and a change
time catch a copied file of any age. What is left is a rollback below the file system, without a
reboot, to the last 50 ms of the member's life.

The keeper reads etcd's write-ahead log itself, as it must report a log without starting etcd. That
ties it to a file format, so the fault tests run against the pinned etcd.

## When nobody has a majority

If most disks are current, the most advanced log holds every saved write. The plan was "the most
advanced majority starts first". That is not enough. Say C lags, is proved current, and is already
running. A is best, and B is old but ahead of C. The top two are A and B. If A is slow to start, B
and C elect a leader, and the write is lost.

The rule is now: the best logs may start, and laggards, running ones included, must stay fewer than
a majority. A unit test tries every mix of disks and stages for three and five members, for safety
and for progress. Three more things followed from thinking it through:

- Two keepers can decide at once on old reports. Each announces its start and then looks again.
- Replacing two of five at once leaves three voters, whose majority is two. They take turns.
- A learner's log must not count, so a file marks it until just before it asks for its vote.

## A member that never came back

In the benchmark, a wiped member rejoined and then served nothing for 90 s. All fault tests passed,
because their logs were short. My first guess was the snapshot alone, but 13 joins by snapshot in a
3,000-entry store all worked. It took 22,000 entries to see it again.

etcd 3.7.5 does not count a snapshot as applied until one more entry follows. A member that thinks
itself over 5,000 entries behind refuses its own announcement as "too many requests", in a tight
loop. In an idle store no entry ever comes. The keeper now has the others log a harmless entry
while its own etcd is starting, and a test covers it.

One delay remains. If the announcement lands inside the snapshot, etcd waits 6 s to repeat it.

## Results

Three members, 300,000 records, on loopback of a 32-core machine at a load of 85 to 100 from other
work. `cargo bench -p meshgate-cli --bench store`.

| | |
|---|---|
| first start, 7 runs | 0.37-0.53 s |
| a killed member serves again, 7 runs | 0.95-1.25 s |
| a wiped member votes again, 7 runs | 1.0-1.5 s five times, 6.3 s twice |
| all return without witnesses, 7 runs | 0.9-1.7 s |
| leader killed, to the next saved write, 15 times | median 0.82 s, worst 1.2 s |
| leader frozen, the same | median 0.92 s, worst 1.7 s |

An earlier run at a load of 40 to 375 gave worst times of 1.2 and 1.0 s. The election timeout is
600 ms, drawn up to twice that; etcd's default of 1 s would allow 2 s before any split vote. A split
vote can still take ours past 2 s.

The first start took up to 2.6 s before the founders were spaced 100 ms apart. Started together,
each waits for an answer from the others, which listen but do not yet serve.

## Recorded histories

`make linearizability`: 24 clients rename networks, with and without `If-Match`, and race for
public addresses through two API servers. Members are killed, paused, cut off, and given old or
empty disks; all lose power; API servers are killed, paused and cut off. Porcupine checks the record.

| seed | members | operations | writes saved / refused / unknown | anomalies |
|---|---|---|---|---|
| 1 | 3 | 66,397 | 27,115 / 211 / 298 | 0 |
| 2 | 5 | 55,952 | 22,177 / 718 / 1,123 | 0 |
| 3 | 3 | 66,020 | 26,297 / 1,256 / 174 | 0 |

Each ran for 60 s. A third of the requests are given only 20 ms, to leave writes in
flight. The same seeds on a debug build, for 80 s, gave 114,404 operations and no anomaly.

The first run failed on every network, and the model was wrong. It expected a retry to repeat the
first answer's body, but the API shows the resource as it is now. Such an answer is now checked as a
write and a read. Then the search timed out twice, trying every subset of the unknown writes; hints
that only remove choices brought it to 2 s on the same records.

**Can these checks fail?** With `Witness::proves` made to trust any log, three of the nine disk
tests failed. The recorded run failed too, in its first round with an old disk and a laggard: the
store went back, both API servers and both relays refused to follow it, and the cluster never
recovered. Porcupine alone found nothing, because no client was ever shown the lost state.
