# A stall is no overload

**The problem.** At the full load on 90 machines, one machine lost up to 2.9 of its cores for seconds. Its agents then dropped 67,830 packets themselves.
On one machine, stalls of 0.1 to 0.6 s, with 40 to 100 ms between them, became 6 to 10 s of silence. With all shedding switched off the silence was 0.6 s.

Two rules judged an agent by how long its packets had waited. A gate was meant to spare an agent that was only slow, but it let through any that used half of its share of the cores.
[An earlier fix](full-cores.md#a-stall-is-no-overload) spared one stall, whose waits then fall. It did not spare four in a row.

## What tells a stall from overload

| measure | why, or why not |
|---|---|
| the wait, on the usual clock | It cannot tell them apart. |
| the wait for a core, from `schedstat` | Not built. It includes stolen time, and a core is really full for a while after each stall. |
| the thread's CPU time while packets wait | Built first. A gateway with 4.4% of a full core needed 7 s to collect 300 ms, so it hardly shed and its queue stood at 1 s. Some kernels also count stolen time in it. |
| **a clock that runs while turns leave packets waiting, where a turn counts for 20 ms at most** | Chosen for a worker's own backlog. A stall is one turn, and the usual wait for a shared core still counts. It needs no system call. |
| the least wait of each interval, as in CoDel | Built for starvation, and dropped. An agent moves its sockets' packets to its own queue in the first turn, so the next turn always looks prompt. |
| **whether the agent is ever on time, 5 ms or more after it has caught up** | Chosen for starvation. On a full core an agent is late every time, and between two stalls it is not. |

Only a backlog on that clock now drops an open connection's packet before it is 1 s old. Starvation sheds new connections only, and none while the agent is on time.
A starved gateway tells its hosts that it is withdrawn while half of the gateways have room, so that they leave it and shed nothing.

I had hoped for one rule in place of the two. They watch different queues: the backlog is behind the fair queue and must spare other tenants, and starvation is before it and cannot.

## Before and after

These ran in turn on a quiet machine with 32 cores, three times each, as plain `release` builds. "Before" is 531a52ec. "After" is f60813c8, which also [weights the hosts](#weights-for-emulated-hosts).
The stalls come from a script that stops all processes of one machine in three, at 2,500 connections a second. The surge offers 202 agents on one core ten times their load for 12 s.

| | before | after |
|---|---|---|
| stalls of up to 592 ms, 40 to 100 ms apart: longest silence, ms | 10,001; 10,001; 10,000 | **1,044; 1,043; 1,026** |
| new connections failed | 2,426; 1,996; 1,023 | 0; 0; 0 |
| open ones broke | 11; 18; 7 | 0; 0; 0 |
| first try | 73; 74; 78% | 88; 88; 86% |
| stalls of up to 1,667 ms, 200 to 600 ms apart: longest silence, ms. Nothing failed | 1,783; 1,825; 1,845 | 1,811; 1,793; 1,741 |
| the surge: open connections broke | 1,176; 879; 758 | **1,037; 1,161; 1,097** |
| new ones failed after it | 252; 176; 139 | 196; 105; 114 |
| the surge, with agents run in order of waking: broke | 210; 4; 82 | 0; 113; 0 |
| `full-link`: completed, of the capacity. All passed | 101; 104; 102% | 106; 105; 105% |
| `slow-link/run`, and with `--starve 150 --awake 10`: failed | 0 in all | 0 in all |

**The first row misses the target of 1.2 times the stall.** No packet was dropped for its age or shed there. The machine runs for a fifth of the time, and its agents alone need 58% of that.
So I infer that 40 ms do not clear a long stall's queue, and some packets wait through the next stall too. With 100 to 200 ms between the stalls, the silence was 643, 632 and 660 ms.
`benchmarks/slow-link/run --busy --starve 100-600 --awake 40-100` has less load and leaves the guests running, and gave 608, 612 and 592 ms.

**A surge on a core that is shared equally is no better,** and may be a little worse.

### What the surge cost on the way

Each figure is one run at 1,300 connections a second, on four cores of a machine with a load average of 60 to 190. Runs of one build differed by a factor of two there.

| | open connections broke |
|---|---|
| before | 733; 761 |
| the work clock, and the least wait of each interval | 2,100 |
| "on time" in place of the least wait | 2,117 |
| and a starved agent drops what has waited 100 ms, as before | 1,493 |
| or its first average is 80 ms, and not 48 | 1,543 |
| or starvation begins at 40 ms, and not 85 | 1,592; with that first average 888 |
| the same, and a starved agent drops what has waited 100 ms, 25 of them on the work clock | 609; 1,161 |
| **waits of 40 ms count towards the four intervals, and the last must have 85** | 986; with that drop 568 |

**Wrong guess:** that to stop dropping open connections' packets would save them. What matters is how many connections the first second lets in. The old backlog rule had shed from 40 ms, on every host.
I did not keep the drop by starved agents, although it helped here. On a machine that loses its cores it would turn delay into loss again.

## Weights for emulated hosts

On 108 machines, the failures gathered at a few busy hosts of machines whose cores were full. On one of those, bare round trips stayed under 0.55 s while its hosts were silent for 10 s.
The launcher raised any host that had used 3% of a core to the guests' priority, for good. But the average host there uses 2.1%. So the busiest had no more weight than many others, and neither had the guests, which ran 2 to 3 s late.
Hosts now have weights in proportion to their load. **Any gain from that is the lab's,** and it was not measured by itself on many machines.

In the surge it moved the drops from the busy hosts to the two gateways, which then got 2.9% of the core and not 4.8%. So I put the gateways 19 levels ahead and not 10. That broke 2,782, 1,562 and 2,783 connections, and was taken back.

## A link that is narrower than its device

The next run at the full load, on larger machines, dropped nothing as `overdue` or `overloaded`. But one machine's link fell 20 s behind and never recovered, and no agent shed a packet.
Its narrowest part was a tunnel in user space, so its device looked nearly idle. That was [the known price](shedding.md#the-link) of shedding only where delay and bytes agree.

| option | |
|---|---|
| shed for any round trip over 1 s | Not built. It would stop at 1 s and let the surge back in, and a slow link would be a black hole again. |
| shed once packets are dropped as `too_old` | Not built. It has the same swing, from 2 s. |
| **take what the device carries in such a jam as the link's rate, for a minute** | Chosen. The usual gate then applies, so shedding ends when the bytes fall, whether or not the delay does. |

`benchmarks/full-link --hidden`, side by side on seven quiet cores each:

| | without it | with it |
|---|---|---|
| completed, of the capacity | 31; 31; 31% | 92; 90; 92% |
| new connections failed | 22,959; 22,834; 22,925 | 0; 0; 0 |
| open ones broke | 1,101; 1,095; 1,097 | 711; 722; 708 |
| first try outside the surge | 35; 35; 36% | 100% in all |
| slowest config, s | 14.0; 13.5; 13.5 | 1.5; 1.1; 1.5 |
| `wrongly_allowed`, which was not traced | 2; 1; 1 | 0; 0; 0 |

**Such a run still fails.** Shedding begins only at a round trip of 1 s, and the queue reached 6 to 7 s before it turned. `--link-mbit-s` is still better where the rate is known.
A link that has room, and a round trip that stays above 1 s, is now shed for too, until its traffic has fallen by a quarter.
With this rule, a round trip of 300 to 900 ms and stalls of a whole machine for up to 1.7 s still failed no connection, in three runs each. It has not run on many machines.

## Not done: a connection's CPU

The target of 600 µs at 20,000 connections a second on one machine was not worked on, and no new profile was taken. [Earlier work](prefetching.md#what-is-left) says what stands in the way: half of a host's time is the kernel's.
On 108 machines 46% of it was, and a wake-up ran for 51 µs and waited 597 µs for a core. The agents sent 120 million datagrams there, of which about 110 million carried a tenant's packet.
So even without any probe or handshake they would send only 8% fewer.
