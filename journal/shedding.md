# Shedding only where it shortens a queue

On 96 machines the fleet failed all five runs at the full load, and passed two of three with shedding by path switched off. In each run one
machine had lost some cores. [The controller](overload.md) took any delay for its own queue. Where the delay was somebody else's, shedding
did not move it, so the share grew to 99%: a slow machine became a black hole.

All figures are from four or five cores of a busy machine, one run each unless several are given. *Failed* counts connections that were
wrongly dropped or broken.

## The link

`benchmarks/slow-link/run` lets one machine's round trip wander between 100 and 300 ms, and loses nothing. `benchmarks/full-link` is the opposite case.

| design | slow link: failed, of 17,000 | full link at 1.5 times: completed, of the capacity; slowest apply; broken |
|---|---|---|
| by delay, learning each path's length (0.2.0) | 2,289; 2,328; 2,380 | 104%; 0.3 s; 0 |
| no shedding | 0; 0; 0 | 29%; 13 s; 1,131 |
| never shed a retry | 0, but 50 changes were late | 56%; 3.0 s; 1,464 |
| no integral, from 350 ms | 0 | 85%; 3.3 s; 541 |
| spare each agent its usual rate | 477; 524; 501 | 96%; 0.5 s; 0 |
| begin at 400 ms, and give up after 2 s without effect | 0 to 98; 2,485 at 300 to 900 ms | 94 to 101%; 0.4 to 1.2 s; 0 to 35 |
| **only when delay and bytes agree** (eeea2cf2) | 0; also 0 at 100 to 500 ms, and at 300 to 900 | 104%; 0.3 s; 0 |

No rule that looks only at delay passed both. The new one keeps the controller, behind a gate, and deletes the learning of distances.

**Whose bytes.** The first plan compared an agent's own bytes with its share of the rate, and had a receiver say when its inbound bytes were many.
Reading it against the fleet showed two holes. A gateway is always busy, so it would have shed for every slow host, and each slow host for it. And
60 emulated agents on one link would each have needed a rate from the launcher. So an agent judges only its own link: all its paths are late, the
*device* is three quarters full, and the tunnel has a real part in that. Only then does it tell its senders.

**The price.** A bottleneck that no device shows, such as a rack's uplink, is not shed for unless `--link-mbit-s` names it.


**Full links, before and after.** Each cell has: completed, of the capacity; slowest apply; failed; first try outside the surge.

| | `--load 1.5` | `--load 2` |
|---|---|---|
| 0.2.0 | 105%; 0.31 s; 0; 100% | 107%; 0.66 s; 3; 100% |
| the gate ends shedding at once | 104 and 105%; 0.32 and 0.25 s; 0 and 1; **96.2 and 96.9%** | 103 and 105%; 0.68 and 0.71 s; 2 and 4; 100 and 99.97% |
| **the levels ebb, unless the path is still late** | 101%; 0.66 s; 0; 99.98% | 102%; 0.97 s; 16; 99.7%. Beside other tests on its cores: **90%; 2.1 s; 860; 94%** |

After a surge the link has room only because retries are being shed, and a gate that closed then probably let them all in together. The last row is
a development build, on a machine with a load average of up to 600. A development build from before the gate gave 99%; 0.63 s; 39; 83% at `--load 2`, in a run that was invalid.

**False loss.** A handshake took a sequence that no window recorded, and came just before 115 of 115 logged gaps on a lossless link. A gap is now judged
by the newest sequence of any kind.

## The CPU

Established connections stalled for over 3 s on a machine that had lost half of its cores, at a light load. `slow-link/run --starve 150 --awake 10`
shows why. An agent that waits 150 ms for its core finds a handful of packets, and drops those that are over 100 ms old. That saves microseconds.
Each guest then doubles its timeout, and meets the next stall. The rule for starved agents shed new connections on top of that.

| | `overdue` | `overloaded` | failed |
|---|---|---|---|
| by the wait alone | 10,214 | 20,427 | 2,577 |
| **only while the agent uses half of its share of the CPU, or cannot catch up** | 0 | 0 | 0 |

Any agent still drops a packet after 1 s. A stutter followed by waits of 45 ms (`--stall 1.5 --pieces 10 --starve 45`) had failed 122 and 156, and now fails none.
Since a stall alone sheds nothing, the second chances for connections that a stall had shed are deleted.

**Ending it.** A busy agent also began to shed at 85 ms, and went on until its waits were under 25 ms, which on a slow machine is never. The
command is `benchmarks/few-cores 1 OUT --scale 0.05`, with 3,000 connections a second and six times that for 20 s. Most runs were invalid for a late generator.

| it ends | completed a second | `overdue`, in thousands | broken | wrongly dropped |
|---|---|---|---|---|
| under 25 ms (0.2.0), five runs | 5,018 to 6,308 | 149 to 210 | 173; 283; 255; 238; 382 | 941 to 2,193 |
| the same behind the gate | 5,519 | 127 | 205 | 1,330 |
| at once, 2 s after the last long wait (40089c18), four runs | 5,870 to 6,329 | 347 to 446 | 545; 932; 1,049; 1,332 | 63 to 1,263 |
| by 15 ms a second, from 1 s after it | 5,772 | 184 | 304 | 800 |
| **by 10 ms a second, from 2 s after it** | 4,821; 4,811 | 174; 169 | 379; 259 | 1,455; 1,188 |

The machine was busiest for the last row, and for 0.2.0's run between those two, which has the 5,018, the 382 and the 2,193.
**Wrong guess:** I blamed the new gate for the third row, since it spares quiet agents. With the gate always open 1,509 broke. Ending at once lets the whole surge back in,
with its retries, every few seconds.

## All faults on one build

Each ran once on ef04daf4, on four cores of a busy machine.

| fault | result |
|---|---|
| a round trip of 100 to 300, 100 to 500, or 300 to 900 ms | no connection failed |
| `--stall 1.5 --pieces 10 --starve 45`; `--starve 150 --awake 10` | none failed; the second dropped 448 packets as `overdue` |
| `benchmarks/full-link` at 1.5 and 2 | 104 and 106% of the capacity completed (0.2.0: 104 and 110); config took at most 335 and 627 ms |
| a slow store leader (`benchmarks/half-dead`) | another led after 0.7 to 1.3 s, and no write failed |
| a gateway that is lossy, cannot send, or is cut off with its rack (the same) | the border left it after 0.7 to 1.1 s, and left none when all were lossy |
| edits of a router with 4,000 routes | another project waited 0.19 s at most, as with 10 routes |
| a relay that no API server reaches; a log that nobody reads | a new port was `ACTIVE` at once; every write was answered |

`benchmarks/few-cores 1 OUT --scale 0.05` ran three times for each release, first in turn on the busy cores, and then side by side on six reserved cores each.

| cores | release | completed a second | broken | slowest config |
|---|---|---|---|---|
| busy | 0.2.0 | 3,516; 3,608; 4,225 | 285; 194; 45 | 0.3 s |
| busy | ef04daf4 | 3,566; 4,443; 4,684 | 1,434; 52; 0 | 0.8 s |
| reserved | 0.2.0 | 4,550; 4,520; 4,527 | 0; 0; 4 | 0.5 s |
| reserved | ef04daf4 | 4,684 each | 0 each | 1.1 s |

A browser shared the cores with the run that broke 1,434. The machine's clock was stepped by 19 or 59 s during three of the reserved runs, which then reported
config as late by that much. The last column leaves those out.

## Again, on 46014c22

The three slow links failed no connection. `half-dead` moved the leader after 1.0 to 1.5 s, and the border after 0.7 to 1.1 s. The two runs with `--starve` failed 1 and 660 connections
while the whole machine stalled, at a load average of 150 to 240 and with bare round trips of 2 s. At a load average of 27 they failed none.

**`few-cores` was worse than in 0.2.0.** The releases ran side by side with `--scale 0.05 --set traffic.connections_per_s=3000`, and swapped cores after each run.

| the machine's stolen cores | release | completed a second | broken | wrongly dropped | slowest config, s |
|---|---|---|---|---|---|
| about 1 | 0.2.0 | 3,877; 3,811; 3,768 | 697; 286; 155 | 2,404; 2,240; 1,746 | 0.35; 0.34; 0.69 |
| | 46014c22 | 3,680; 3,800; 3,569 | 541; 655; 971 | 2,451; 422; 2,085 | **0.97; 0.94; 0.93** |
| up to 9 | 0.2.0 | 554; 901; 2,753 | 4,737; 2,723; 713 | 34,022; 19,921; 4,688 | 4.0; 4.7; 2.8 |
| | 46014c22 | 540; 1,062; 2,648 | 4,807; 3,776; 1,388 | 33,685; 14,046; 3,930 | 3.6; 3.2; 1.6 |

In the first two rows the median config takes about 0.2 s for both. The slow changes are those that go to most of the 202 agents.

## Why `few-cores` was worse

There were two causes. One is mended, and **config is still slower than in 0.2.0.** The flags are those above, on four reserved cores of a machine whose other cores were full.
A star marks a run that was invalid.

| in turn | completed a second | broken | wrongly dropped | slowest config, s |
|---|---|---|---|---|
| before the change | 3,624; 3,998; 3,825 | 981; 901; 372 | 2,545; 1,160; 1,745 | 0.92; 1.21; 1.36 |
| 0.2.0 | 3,487; 4,005; 3,805 | 245; 311; 293 | 3,219; 1,543; 3,509 | 0.30; 1.45; 0.28 |
| **68a820b1** | 3,460\*; 3,880; 4,721; 3,459 | 559\*; 378; 115; 308 | 2,494\*; 3,394; 178; 3,110 | 2.97\*; 1.25; 0.99; 1.15 |
| 0.2.0 | 3,875\*; 3,944; 4,153; 4,553 | 363\*; 352; 295; 482 | 3,002\*; 3,223; 504; 249 | 0.51\*; 0.76; 0.29; 0.53 |

The second run of the first two rows was under `perf`. A further run of 0.2.0, also invalid, broke 375 and had a slowest config of 1.96 s.
So about as many connections now break as in 0.2.0. On average 6% fewer complete, which is less than the runs differ among themselves. Both releases fail the benchmark.

### Config waits in the relay

**Wrong guess:** that overloaded agents were slow to read it. The same changes take 0.80 s before the surge and after it, where 0.2.0 takes 0.20.
Nearly all are boots and moves in large tenants, which a relay [puts off by 600 ms](cheaper-batches.md#what-was-tried) for a host that has not asked for them.

That stays, because it saves wake-ups where 4,000 hosts fill their cores. No build without it was timed, here or at that size.

### Established connections were dropped before new ones

A throw-away agent logged its waits, its drops and its state each second. Two rules judge an agent. The one for a backlog makes it drop every packet that is over 100 ms old.
The one for starvation sheds new connections early, and makes a gateway tell the hosts. It began only after four waits of 85 ms in a row, and on a shared core the waits swing.

So a gateway dropped up to a third of its packets for 8 s before it asked any host to shed, and only half of the hosts ever began. With 0.2.0's rules switched on, one run had the same 8 s.
Since then, falling waits no longer count towards the four, and shedding eases off. Those two probably made it more common, but no run could tell them apart.

Each row is two runs side by side, on two cores each. "Plain" is a `release` build, which completes about a third fewer connections than that of `make build`.

| change | build; connections a second | broken, with it | without it |
|---|---|---|---|
| 0.2.0's rules: no gate, no trend, no easing off, and every late packet dropped | `make build`; 3,000 | 252 | 375 |
| falling waits count | the same | 534 | 274 |
| no easing off | the same | 353 | 651 |
| only an agent that cannot catch up drops after 100 ms | plain; 3,000 | 1,288, and the median config took twice as long | 1,053\* |
| a wait of 40 to 85 ms does not end the four in a row | plain; 2,300 | 461\* | 900\* |
| with a backlog, one wait of 40 ms begins it | the same | 336; 111 | 763; 438 |
| **with a backlog, 40 ms counts as 85** (ffaaf30a) | the same | 550; 138; 603; 91 | 975; 406; 731\*; 768 |

One wait would have been as good here. But one tenant's flood keeps a backlog for good, and a single stall would then shed its neighbours' connections.
The last row has a price: it wrongly dropped 4,449, 1,864, 3,509 and 1,427 new connections, against 2,569, 2,067, 3,108 and 494. Its effect on 4,000 hosts with full cores was not measured by itself.

CPU and threads were no cause. In both releases the hosts had 90% of the core, the gateways 9%, and all other threads under 0.2%.

### The other faults, on 68a820b1

The agent is a plain build, and 0.2.0's is from `make build`. The three slow links and the two runs with `--starve` failed no connection, and shed no packet.

| `benchmarks/full-link` | release | completed, of the capacity | slowest config, s | broken | first try outside the surge |
|---|---|---|---|---|---|
| `--load 1.5` | 0.2.0 | 105%; 105% | 0.36; 0.39 | 0; 0 | 99.99%; 100% |
| | 68a820b1 | **100%; 99%** | 0.40; 0.36 | 0; 0 | 100%; 100% |
| `--load 2` | 0.2.0 | 107% | 0.69 | 5 | 99.99% |
| | 68a820b1 | 107%; **100%** | 0.82; 1.00 | 5; 2 | **95.9%**; 100% |

At 1.5 it sheds 57,000 first tries where 0.2.0 sheds 50,500, so **a full link is a little worse than it was.** The cause was not looked for.
