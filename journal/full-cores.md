# Changes while the hosts' cores are full

**The problem.** On one 32-core machine the p99 time to effect was 381 ms at 50,000 connections a second, and the run collapsed at 100,000.
A connection cost 820 µs of CPU at 20,000. The targets are 50 ms, 120 ms and 450 µs. **Nothing here reaches them.** This entry has the floor, and what did not work.

Runs are of `corvale.toml` at half scale, shortened to 14 s: 2,000 hosts on 10 of 16 cores of a virtual Xeon. So each rate stands for twice as much on 32 cores.
Other work used the machine's other cores, and runs at 60,000 a second had a p99 of 111 and 171 ms with no change that should matter. Only figures from within one run compare well.

## The floor

`crates/services/ring/examples/bare_hosts.rs` runs as many processes in the same way. They only wake and pass each packet on, with no table, cipher or config.

| connections a second | bare hosts: µs a connection; a wake-up waits | real hosts: µs a connection; a wake-up waits | p99 time to effect, ms |
|---|---|---|---|
| 20,000 | 124; 0.01 ms | 342; 0.3 ms | 52 |
| 60,000 | 95; 0.03 ms | 166, on full cores; 12 ms | 171 |
| 90,000 | 87 at 100,000; 0.09 ms | 111, on full cores; 25 ms | 246 |

| for each connection, at 20,000 a second | bare hosts | real hosts and gateways |
|---|---|---|
| wake-ups | 10.9 | 12.2 |
| system calls | about 27 | 28 |
| µs for a host's wake-up | 11 | 30 |

So the counts are at their floor, and each wake-up is 2.7 times too dear. The floor does not rule the targets out.
Two thirds of a wake-up is our own code. No function has over 5% of it, and the samples sit on single loads.

On a full core the hosts run in a round, and each step of a change waits for one. A move takes about five rounds, a boot seven to nine, and the slowest changes ten to fourteen.
The launcher's balance is not the cause: at 90,000 a second, the ten cores' rounds took 22 to 29 ms.

## What did not work

| attempt | result |
|---|---|
| A host that has just delivered a frame takes its guest's answer ahead of its neighbours (39c7d40d, removed in 168f423f) | At 60,000 a second the median change took 86 ms with one such wake-up in a row and 76 with two, against 50. |
| Each host's heap in huge pages, side by side in one run | 28.3 µs a wake-up against 29.7, for 2 MiB more. Not kept, [as before](prefetching.md). |
| 12 MiB of a gateway's heap in huge pages, side by side | no difference |
| 6 threads of guests | the generator ran later: 164 ms at p99, against 57 |
| Fewer agents count as busy: a pinned host measures itself against the whole machine's cores, and a gateway against one core | At 105,000 a second the first tries fell from 92% to 40%, in one pair of invalid runs. Not kept. So a pinned host still counts as busy at nearly any load. |

I expected the first to halve the rounds that a change takes, and to make the second wake-up warm. It probably lost more batching than that gained.

**Wrong guess: that handshakes are still common.** A run of 18 s counted 111,000, and one of 75 s counted 133,000. So nearly all are from the fleet's start, before the store is written.

## A stall is no overload

A busy agent dropped every packet that had waited 100 ms, and began to shed connections once waits had been long for 200 ms. One stall of its machine did both, although the queue was draining by itself.
A gateway at the full load is always busy, and virtual machines stall for that long. Now an agent drops by age only while it also sheds, and time in which the wait falls does not count towards shedding.

Another program took each core for 100 to 350 ms, about every 12 s, at 20,000 connections a second. In one run each, the agents dropped 28,014 packets as `overdue` before, and none after.
The first tries stayed at 96.6%, probably because guests repeat a packet during such a stall anyway. The p99 time to effect was 410 and 514 ms, so this shows no gain in time.

In a real overload, dropping by age now begins 200 to 300 ms later. Four runs of `benchmarks/few-cores 1 OUT --scale 0.05` at once could not show what that costs, since all were invalid for a late generator.
Before, 1,879 and 2,694 connections a second completed, and 5,332 and 2,984 broke. After, 1,908 and 2,619 completed, and 5,610 and 3,446 broke.

A second attempt was invalid for the same reason. So the rule's cost in a real overload is still unmeasured.

## A flooded port got nothing

`benchmarks/one-host/run.py --parts ceilings` read 0 packets a second. A port's queue holds about 27,000 small packets, and the agent dropped overdue ones singly, no faster than the flood refilled it.
So every packet was overdue by its turn. Now all of a port's overdue packets go in one step. On a busy machine a `dev` host then passed 4,100 and 7,900 a second, which shows only that the collapse has ended.
The gateway's zero was the benchmark's own fault: its VMs reported no boot, so they got no datagram from the outside.

## Under `corvale-faults`

Its p99 of 9 to 10 s is the faults' own time. In a run of 106 s at half scale, changes that met no fault had a p99 of 39 ms.
Every second with a change of over 1.6 s lay in the 20 s for which 50 hosts were cut off, or began the 20 s without a store.

## A gateway's memory

With 6,300 ports a gateway's heap has 6.0 MiB. The ports' own records and their lists of claims take 2.0, and 0.3 is free. The rest is in blocks of many sizes, most of which come about once for each tenant.
A later trace of every allocation gave about 460 bytes for a port: 224 for its record, 64 for its claims, 120 in the index by address, and the rest in two maps. Each tenant's rules and routers take about 8 KiB more.
At 90,000 ports and 3,000 tenants that is 40 and 24 MiB. So packing the ports alone cannot take 82 MiB to 50. Nothing was changed.
