# Moving packets in and out of an agent

4,000 agents share a machine. At 50,000 connections a second each gets a packet every few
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
