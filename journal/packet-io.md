# Moving packets in and out of an agent

4,000 agents share a machine. At 50,000 connections per second each gets a packet every few
milliseconds, so nearly every packet is a wake-up of its own, with cold caches.

## How to measure on a busy machine

The load average was 85 to 480 all through. Two runs of one build differed by 40% (29 to 41 µs a
packet), which hides any gain.

So `benchmarks/compare-agents.py` runs the builds side by side: hosts take them in turn, inside one
200-host run with even traffic. The same build in two groups gave 29.46 and 29.48 µs. Only figures
from one run can be compared. It cannot show an effect on the whole machine, such as fewer cores
going idle, and 200 hosts keep more in the caches than 4,000 do.

## Where the time goes

From `perf` on one such run:

| | share |
|---|---|
| our own code | 33% |
| waking the next process | 19% |
| being switched in | 14% |
| the rest of the kernel: UDP, epoll, copies | 34% |

A third of 30 µs is 10 µs in our code. A warm agent takes 1.6 µs for a *first* packet, system calls
included. So this is cache misses, not instructions.

## What I tried

CPU for each packet that an agent reads, median over hosts, against the plain build in the same run.

| option | µs, plain | µs, option | change | kept |
|---|---|---|---|---|
| link-time optimisation | 29.5 | 28.2 | -4% | yes; it adds about a minute to a build |
| io_uring, 12.5 connections/s a host | 34.0, 35.9 | 35.0, 38.9 | +3%, +8% | no |
| io_uring, 250 connections/s a host | 16.1 | 17.7 | +10% | no |
| a timerfd instead of epoll's timeout | 35.9, 16.1 | 36.1, 16.1 | none | no |
| the heap in a huge page | 40.1 | 38.8 | -3% | no: PSS goes from 0.6 to 2.3 MiB |
| the code in a huge page | 40.1 | 39.4 | -2% | no: too little for its linker flags |
| each agent pinned to a core | 41.0 | 53.1 | +29% | no |
| `SCHED_BATCH` | 41.0 | 37.6 | -8% | not by the agent: its cost in latency was not measured |

All but the first row are on top of link-time optimisation. Only io_uring was committed.

### Batched system calls against io_uring

Batched calls take three for a wake-up: `epoll_wait`, `recvmmsg`, `sendmmsg`. A short batch proves the
socket empty, so there is no fourth.

The io_uring build (6a99189, removed in d59da67) takes one. It has multishot receives into provided
buffers and `DEFER_TASKRUN`, and submits the last turn's sends in the call that waits.

I expected it to win by 10 to 15%. It lost in all three runs. Entering the kernel is about 1% of the
profile, so there was little to save. I did not profile the loser; my guess is that its rings and
requests are more cold memory to touch. Containers often forbid it too.

The timerfd was another wrong guess. The timer behind each `epoll_wait` showed as 2.5% of the profile,
and removing it gained nothing that I could measure.

What would help is fewer wake-ups, not cheaper calls: at 2 packets a wake-up the cost halves.

## Emulated VMs: a socket against shared memory

At 4,000 hosts and 50,000 connections per second, 32 cores were full. Half of all sends and receives were
on the emulated VMs' socket. A real VM would use vhost-user there, so I built rings (d24e0db).

| design question | choice | why |
|---|---|---|
| what a ring is | a short cut for one UDP address | no new state to keep; gateways get it too; UDP works while there is none |
| who makes it | the guests, as sealed memory, offered on a Unix socket | a restarted agent gets a fresh one, so nothing comes twice; a file could be cut short under the agent |
| size | 4 MiB each way, starting over when empty, the two interleaved | light traffic touches one page |
| how a thread finds news among hundreds | one shared page of flags | looking at each ring would be a page each |
| doorbells | an eventfd, only for a side that sleeps | an agent makes no call to deliver to a busy thread |

`meshgate bench workloads/corvale.toml --vm-transport udp|ring`, in the order run within each group:

| run | transport | µs a connection | generator's cores | PSS, MiB | set-up p50, ms |
|---|---|---|---|---|---|
| 200 hosts, 12,500/s, cores to spare | ring | 405 | 1.21 | 0.62 | 1.3 |
| | UDP | 489 | 1.55 | 0.64 | 1.7 |
| 400 hosts, 5,000/s, starved | UDP | 258 | 0.17 | 0.79 | 4,850 |
| | ring | 212 | 0.10 | 0.81 | 4,129 |
| | UDP | 313 | 0.33 | 0.79 | 46 |
| | ring | 289 | 0.18 | 0.80 | 221 |

Only the first pair is sound, and it is one pair: 17% less. The other four got 1 to 1.8 cores beside
other people's builds. All four broke connections, and the ring's runs broke more (5,066 and 1,276
against 19 and 99). A starved run looks cheap because it batches.

I hoped for more than 17%. The ring removes system calls but no wake-up, and waking is the larger cost.

**A full ring must drop.** At first it overflowed to UDP, to lose nothing. In a starved fault run the
busiest host fell 26 s behind, and the oracle counted 10,714 frames with a changed translation. My
reading: new frames overtook the ring, so a connection ended and its old SYN then opened it again. Since
bb7249c a full ring drops, as a NIC's does. I did not repeat that overload.

**Fault runs.** Four runs of `corvale-faults.toml --scale 0.03` with rings failed, all on starved cores,
and so did one with UDP. The two least starved (one at a fifth of the rate) had only late answers, 190
and 200. Those began around 100 s, when the hosts' share fell to half or less, and ended as it came
back. That fits starvation but does not prove it.

What did not pay, by `benchmarks/compare-agents.py`:

| option | µs a packet, plain | option | change |
|---|---|---|---|
| after a delivery, watch the ring for 5 µs before sleeping (7b21a39, removed in 163e685) | 24.0 | 26.1 | +9% |
| the same for 30 µs | 24.0 | 37.5 | +56% |
| one clock read fewer, and three small buffers moved to warmer pages | 32.5, 32.6 | 32.5, 32.2 | under 1% |

Watching saved no wake-ups: the generator answers on a 250 µs tick, so the answer is almost never there.

**The generator's threads.** At 2,400 hosts and 25,000 connections per second, four threads at 0.58 cores
each ran 4.5 s late, with builds beside them. There is now one thread for each 3,000 a second, not 7,000.
With four threads and 400 hosts, the busiest used at most 9% more CPU than the mean.

## Real guests: offloads at the edge

A guest hands over up to 64 KiB of TCP at once. There were two places to split it.

- **After the pipeline.** One lookup for fifty packets. But the datapath, its hold queues and the
  gateway would all have to know about oversized packets without checksums.
- **Before it.** The datapath sees only ordinary frames. Equal datagrams to one host leave as one UDP
  GSO send and arrive as one by GRO, and are joined again before the TAP.

I built only the second. In a bulk transfer's profile the pipeline's functions come to about 10% and the
tag to 23%, so the first had little to gain. A segment's checksum is checked before it is joined, because
the guest takes a joined packet on trust.

## Real guests: a second thread

With 32 threads opening connections, `write` was 52% of the agent's time, and 45% was `tcp_v4_rcv`:
the *guest's* TCP stack, which for a namespace runs inside the agent's write. One thread was the limit.

Now a batch of four or more writes goes to a second thread. Smaller ones are written at once.

| | connections/s | agents' CPU for each, µs |
|---|---|---|
| one thread; pinned, then free | 13,280; 12,273 | 120; 130 |
| two threads; pinned, then free | 16,990; 18,925 | 156; 146 |

It buys 28 to 54% more connections with 12 to 30% more CPU for each. I kept it: the CPU goal was out
of reach either way. Agents without `--taps` have no such thread.

I did not move the guest's stack to a kernel thread (RPS, threaded NAPI). That would have lowered the
agent's CPU only by booking it elsewhere.
