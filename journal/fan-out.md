# An edit's way to 4,000 hosts on one machine

**The problem.** At 20,000 connections a second the p99 time to effect was 160 ms, against a target of 40. At 50,000 the run collapsed.
All runs here are on 32-vCPU EPYC virtual machines, whose speed differed by a fifth from one hour to the next.

## The collapse, and the packet that was wrongly allowed

Two faults fed each other. The launcher took the control plane's use to be the machine's less the hosts'. When the control plane was too
full to read the hosts in time, that looked like room, and it was left four cores. A starved relay fell silent, its agents left, and
their TLS handshakes took 95% of the next relay's loop, which then fell silent too. Each side is now read from its own
cores (59faaa2), and handshakes have their own thread (6e83b27). I changed both together. The next three runs at 50,000 a second had no reconnection.

The failed run had 6,745 changes that reached a host over 3 s late, and one `wrongly_allowed`. The benchmark gives that name to a packet
which a rule admits more than 3 s after its deletion, so a host without a relay explains it. That run's report was not kept, so I could
not check the packet itself. No run since has had one.

## Where the slowest changes spend their time

A throw-away patch had each relay note when it learned of an edit and when it had sent the last batch. These are the 36 edits of the
largest tenant in a run of 20 s. Times are the median and the 90th percentile, in ms since the call.

| connections/s | saved | the last relay has it | the last send | in effect |
|---|---|---|---|---|
| 20,000 | 10, 15 | 11, 15 | 39, 63 | 58, 88 |
| 20,000, idle cores polling | 7, 12 | 10, 11 | 27, 42 | 47, 60 |
| the same on a faster machine, under `perf` | 6, 11 | 7, 9 | 21, 26 | 37, 47 |
| 50,000 | 12, 30 | 15, 21 | 60, 87 | 80, 106 |
| 50,000, idle cores polling | 10, 19 | 12, 20 | 55, 69 | 69, 101 |

In the third run, boots and moves had a p99 of 40 and 19 ms between such edits, and of 53 and 50 beside one. **The tail is the edits,
and whatever falls into them.** A timeline of the cores shows why: for 30 to 45 ms after each edit every host's core is full. A batch costs its
host about 60 µs and its relay about 30, nearly all in cache misses. The profile is flat: waking 16%, the confirmation 10%, the three log
writes 8%, and no function of ours over 5%. So 4,000 batches are over 300 core-milliseconds, on a machine with about 19 idle cores.
Real hosts have a core each, and do this at the same time.

## The attacks

Sequential runs differed more than the options did. So most options took turns within one run, every one to three seconds, under two large
edits and 23 boots a second. Figures are in ms: the edits' median, the p99 of all changes, and the median of each second's p99 of set-up.

| in the product | 20,000/s: edits | all | set-up | 50,000/s: edits | all | set-up |
|---|---|---|---|---|---|---|
| **send at once** (kept) | 57 | 76 | 33 | 86 | 164 | 160 |
| a window of 8 unconfirmed batches for each relay | 86 | 108 | 18 | | | |
| of 16, and a slow one soon gives up its place | 64 | 80 | 19 | 175 | 221 | 160 |
| of 32 | 78 | 88 | 24 | 137 | 201 | 172 |
| sized by the usual delay | | | | 95 | 165 | 152 |

The window (c51694a, removed in a1034d6) keeps the queues on the hosts' cores short, so packets pass an edit. It nearly halves set-up's tail, but
the edit is later, and time to effect comes first. I expected it to cost nothing, since the work is the same. But without it an edit is
ahead of every packet that comes later, and the slowest core soon holds most of the window while the others wait.

**A pace for each agent** (the same commits) held edits back from an agent that confirmed slowly. In one short run at 50,000 a second, together
with a higher priority for the control plane, the p99 was 131 against 214. But under `corvale-failover.toml` the median rule took 96 ms against 39,
and nearly every calm second had a change of 160 to 210 ms, so it was removed too.

| in the lab, 20,000/s | edits | all | set-up | hosts' CPU, cores |
|---|---|---|---|---|
| 18 cores for the hosts, dealt by their use | 62 | 75 | 43 | 11.3 |
| the same, and each host also counts for its share of an edit | 53 | 75 | 49 | 11.4 |
| **that, with 20 cores** (kept, 8111aa6) | 46 | 73 | 35 | 11.3 |
| the same, but idle cores sleep and do not poll (b9495e4) | 52 | 60 | 32 | 12.2 |

Each row has about 500 changes, so its p99 is weak evidence, and it did not improve. I kept polling for the median and the CPU time,
which were better in each of three comparisons. These were tried for 10 s each, and lost:

| | the edits' median, against 45 |
|---|---|
| 22 cores for the hosts | 66: the relays then wait |
| each host on a pair of cores; on any of the hosts' cores | 60; 57. The hosts' CPU time rose from 10.6 cores to 13.6 and 19.4 |
| the control plane, gateways and guests in real time too | 102 and 122, in another run; writes stalled for up to 2 s |

Small batches also used to count towards an agent's trimming of its memory, so all of a tenant's hosts would trim at about the same change (0cc5b82).
I found that by reading, and did not measure it apart.

## Beyond what the machine can carry

At 150,000 connections a second (20 s, with the window) the guests ran late and half of the connections failed at the first try. The hosts' logs
had every change within 917 ms. The benchmark still counted 2,945 `applied_late`; the two that I read were probes that had to pass and got no answer.
It called the run invalid. No packet was wrongly allowed.

## What is left

Only less work for each batch will shorten an edit here. Mapping the rollback guard and the log would save about 5%. Confirming later would
save 10% on hosts and a quarter on relays, but a boot [waits for those confirmations](active.md). Set-up's p99 cannot reach 10 ms
while edits fill the hosts' cores for 5% of the time.
