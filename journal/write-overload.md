# More writes than the store can take

The aim: at ten times the store's capacity, refusals are quick, tenants are served fairly, moves go first, and a
bystander's change takes at most twice as long as usual. And no default limit may refuse Corvale's own peaks.

## The design

A rate limit cannot do that. One tenant may legitimately send 5,000 writes a second, so a few such tenants are an
overload, and what the store can take differs tenfold between machines. So two things are limited instead:

- **Writes that wait.** A project may have as many as are free of 8,192, and gets 429 at once beyond that.
- **Work in the store.** etcd serves in the order of arrival, so a server sends it only a window of about 1,000 keys, and
  picks the next tenant by start-time fair queueing. A tenant gets its turn before its batch is decided, so nothing is
  decided that will then time out.

A model of the store (`crates/core/writer/tests/writes/scheduler.rs`) found two mistakes before any real run. A move took
its tenant's whole backlog with it, out of turn, which gave a flooder whose VMs were moving 4.5 times its share. And a
bystander that wrote twice in one round waited for the whole round, until quiet tenants could save up a little credit.

Bytes are limited apart from requests, and only for members. `write-storm.toml` has the relays send about 0.5 GB a second to 4,000
hosts for 10 s, and that is legitimate. So the limit on bytes times hosts has a low rate and a long burst: 256 MiB a second,
and 16 s. A router with 4,096 routes was then toggled 9 times a second by a member who had managed 143, and would be about once a second on 4,000 hosts.

## Refusing made it worse

`workloads/write-overload.toml` at a tenth of the fleet on 32 cores, with floods of 9 s that aim at 200,000 writes a
second; one run each. A bystander's change takes 4.2 to 4.5 ms at p50 when all is quiet.

| window, batch, queue | one flooder: saved/s | bystanders p50, p99 ms | 200 flooders: saved/s | bystanders p50, p99 ms |
|---|---|---|---|---|
| no limits | 22,583 | 7, 35 | 102,369 | 221, 964 |
| 1,024, 2,048, 8,192 | 2,884 | 137, 1,375 | 36,180 | 247, 887 |
| 512, 512, 8,192 | 998 | 199, 1,786 | 21,725 | 307, 2,271 |
| 256, 256, 8,192 | 866 | 129, 1,248 | 9,308 | 353, never |
| 128, 128, 8,192 | 522 | 221, 2,477 | 3,863 | 398, never |

Commit 9ff984d reads the three from `API_WINDOW`, `API_BATCH` and `API_QUEUE`, and has one runtime. The first row's run was invalid, as the generator lagged. I had assumed that the store was the bottleneck and a refusal
nearly free. Both were wrong. Without limits the flooder was held back by its own 12,000 open requests. Once it was
refused it could send 56,000 a second, the server's runtime had thousands of tasks ready at all times, and every step of
every request waited behind them, the talk with the store too. The smaller the window, the more that round trip mattered.

- **Delay the refusals.** That slows a flooder with a fixed number of requests open, but they would no longer be quick. Not built.
- **Give busy callers' connections threads of their own.** Chosen. A connection is one future, which can move between
  runtimes while its socket stays registered where it was.

On four cores shared by the whole cluster and the flood, which aims at 40,000 writes a second; quiet is 6 ms:

| | one flooder: saved/s | bystanders p50, p99 ms | 200 flooders: saved/s | bystanders p50, p99 ms |
|---|---|---|---|---|
| one runtime | 13,156 | 22, 121 | 16,690 | 187, 1,161 |
| two | 17,073 | 16, 67 | 14,993 | 82, 287 |
| two, window and batch of 256 | 9,051 | 18, 54 | 11,961 | 53, 225 |
| two, no window | 16,809 | 14, 40 | 14,899 | 81, 539 |

The window of 1,024 stayed, until the runs on 32 cores below. A smaller one halves what one tenant can write, and without one the p99 nearly doubles.

## What that still missed

Bystanders and moves were never refused with these settings, and the least-served of 200 flooders got 90% of the mean.
But a bystander's change took 2.6 times as long as usual at p50 beside one flooder, and 14 times beside 200; the aim was
twice. On those four cores a refusal took 291 ms at p50, because the flood waits for its one thread before it is even read.
No run reached ten times the store's capacity: the flood's own
client gave out at about 100,000 requests a second, which is what the store took of such small writes.

Corvale's peaks were played at their full rates on a small fleet, on the same four cores: `write-storm.toml`, 3,000 moves at
once, and 1,000 boots at once in a tenant of 40,000 VMs. No write was refused. Their times say nothing, since the machine
was overloaded, and the benchmark gave up on 331 to 1,284 calls when a server missed its health check. Before this work it
gave up on 533 of the moves' calls and 4,412 of the storm's.

## On 32 cores

Short runs, one each, with floods of 100,000 to 150,000 writes a second. A quiet bystander takes 7 ms at the median. 05642c4 has the settings.

| window, batch | one flooder: saved/s | bystanders p50, p99 ms | 200 flooders: saved/s | bystanders p50, p99 ms |
|---|---|---|---|---|
| 1,024, 2,048 | 28,806 | 9.4, 27 | 96,480 | 36, 121 |
| 256, 512 | 17,097 | 9.8, 18 | 114,532 | 19, 177 |
| 96, 256 | 13,507 | 8.6, 18 | 95,825 | 13, 295 |
| adaptive from 64, 1,024 (fe53160) | 21,424 | 10, 22 | 56,167 | 16, 98 |
| adaptive from 96, 1,024, and an overdraft (chosen, bd9c0ca) | 24,383 | 7.4, 22 | 109,329 | 15, 35 |

A small window costs many tenants nothing, since their batches grow while they wait. But a fixed one would leave a distant store idle, so it now follows
the transactions' times, and aims at twice those of an idle store (`crates/core/writer/src/write/window.rs`).

A small window also made the p99 worse, in the first half second of a flood. Small transactions now go first, by the virtual time of their end. That
was not enough. With the store on one core (`benchmarks/slow-store`), the bystanders' p99 beside 200 flooders was 1,141 and 1,471 ms, and in a third run three were refused.
The busiest tenant before a flood sets the virtual time, so it has no credit when the flood begins, and then waits a whole round for each write.

- **An overdraft for any tenant with few writes waiting** (e817ca5). The model showed at once that a flooder which is served at once has few
  waiting. Shares then ranged from 45 to 721 writes.
- **An overdraft for a tenant that offers under 40 writes a second, refused ones included.** Chosen. That p99 fell to 59 and 87 ms.

The aim of twice the quiet time is [still missed](figures-0.2.0.md#a-flood-of-writes). A bystander waits in etcd behind whatever is there, and with one flooder that is a
batch of 512 writes. `write-storm.toml` has not been run again under the new window.
