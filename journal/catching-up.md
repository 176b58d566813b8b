# Catching up after the relays restart

When all relays restarted and a backlog of writes followed, the last of 4,000 hosts took 7.8 s, and agents
received 6 GB. A relay kept 60 s of changes in memory, so one that had just started had none, and sent a
snapshot of every tenant that had changed. The same history had no limit in bytes: a router of 4,096 routes,
toggled 320 times a second, sent 14 MB/s to each host, and a host that was away was offered more than it would take.

## No history at all

Each stored record now carries the version that wrote it. A relay keeps a tenant's objects in that order, and
sends an agent those after its version, each once. Memory follows what exists, not what happened.

Deletions are the hard part, because a deleted record is not there to be read. These were argued, not built twice.

| option | verdict |
|---|---|
| Tombstones in the store. | A write for each deletion, and something must collect them. |
| The last few deletions in the tenant's head. | Every write grows, and a backlog overflows it just when it is needed. |
| Load an older revision from etcd, and replay. | Slows a relay's start in proportion to recent writes, and compaction decides how far back it goes. |
| The relay sends the ids that exist. | A new kind of frame, which the datapath, the gateway and the log must all learn. |
| **The agent sends the ids that it holds.** | Kept. Ids are handed out in sequence, so a bitmap takes about a byte for each. The answer is an ordinary delta, for an absence of any length. |

While a stream lasts, the relay uses tombstones of its own: one for each live object, plus 256. Beyond that, and
whenever a snapshot is shorter, it sends a snapshot. A relay that must read the store again while its streams stay
open has no lists from its agents, so those that are behind still get snapshots.

A batch is closed at 16 MiB, and the other tenants follow in the next. A tenant of over 192 MiB is withheld, so that
it cannot lock a host out of the rest. A large edit counts as several against its tenant's budget for prompt
sends. The toggled router now reaches a host fewer than 12 times in 300 writes, about 0.5 MB/s. Many different
large routers still add up; only a limit on writes can bound that.

## Snapshots were not the bottleneck

`bin/meshgate bench workloads/relay-restart.toml`: 4,000 hosts, a tenant of 20,000 VMs on all of them, 2,000 boots
waiting, and 20,000 connections a second, on one 32-vCPU AMD EPYC. Three runs each.

| | slowest apply time, s | runs with violations |
|---|---|---|
| before (c033b1e) | 9.6, 6.1, 3.9 | 3 |
| deltas after a restart (e953504) | 5.3, 8.2, 5.0 | 3 |
| and agents connect while the relay loads | 2.5, 1.5, 1.1 | 0 |

I expected the first change to be the fix, and it made no difference that these runs can show. They alternated with
the first row's; the third row was run later, with other changes to the agent and the benchmark in it.

The logs told why. Ten servers took 4.7 s to read the store, and agents would not connect to a relay that was
behind them. So 4,000 handshakes began at the same moment as 2,000 boots, on a machine with 29 of 32 cores busy, and
took 4 s. Now an agent that has found nothing better in two rounds waits at a relay that is still loading. The
handshakes are over before there is anything to send.

The benchmark's count of bytes sent fell only from 0.40 to 0.36 GB, so this workload does not show the 6 GB, or
their end. The saving is shown by the tests in `crates/core/sync/tests/fanout/catching_up.rs`.

## What is left

First try was 97.0 to 97.8% in the last three runs, and 97.5 to 99.5% before. That is below the workload's limit of
99%, so it still exits with a failure on this machine, whose cores are full while the control plane starts. Reading
the store is now most of the outage, and every server reads it from etcd's leader.
