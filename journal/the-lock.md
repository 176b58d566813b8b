# The lock, and what sockets allow

**The problem.** With [workers around one datapath](workers.md), four VMs opened 0.3 times as many connections a second as through the kernel, against a target of 0.8.
A profile had a quarter of the workers' time in waiting for the lock, and over a third of the cores idle.

All figures are from `benchmarks/one-host/ratio.py` on 16 cores of a virtual Xeon whose other cores were busy. The kernel's own rate varied from 99,000 to 140,000 connections
a second between tables, so compare only within one.

## The roofline

`wire.c` makes an agent's system calls and nothing else: no table, lock, checksum or cipher, and one connected socket for each VM. Ratios to the kernel:

| | 16 cores, two runs | target | 5 cores, one run | target |
|---|---|---|---|---|
| one stream | 1.10 | 0.5 | 0.99 | 0.5 |
| four VMs' streams | 0.76 to 0.85 | 0.5 | 0.50 | 0.25 |
| four VMs' connections | **0.64** | **0.8** | 0.94 | 0.65 |
| a round trip | 1.25 | 1.5 | 1.29 | 1.5 |

**So no agent on sockets reaches 0.8 on 16 cores.** The kernel forwards on the sender's core, and an agent adds two hand-overs to each packet, of which a connection has about nine.
Agents that share nothing (`shards=4`) reach 0.45, which is the most that any removal of the lock could give. No such bound excuses the other rows.

## Combining lost

The guess was that a packet costs 3 µs under the lock, and 0.7 in a loop, because the datapath moves to another core at each turn. So the holder was made to run the waiters' jobs too
(commit 7b07a632). A packet got no cheaper in the profile, and the holder's own I/O waited.

| three runs | connections, 1,000/s | four streams, Gbit/s |
|---|---|---|
| kernel | 104 (101 to 106) | 72 (71 to 78) |
| combining, without the AVX2 checksum | 34.0 (32.9 to 34.4) | 27.8 (27.3 to 28.5) |
| a plain lock, whose waiters spin | 33.6 (33.2 to 34.3) | 30.1 (29.8 to 30.6) |
| whose waiters yield | 37.7 (37.5 to 37.9) | 32.5 (30.9 to 32.6) |
| **and whose holder first prefetches the datapath** | 39.1 (37.8 to 39.9) | 31.8 (31.1 to 32.5) |

## What each change gave

| change | gain by itself |
|---|---|
| One turn at the lock for all that a worker has read, in place of four or five. | Little: 0.27 to 0.31, in different tables. |
| A waiter yields for 2 ms before it sleeps. | 31,000 to 38,500 connections a second. An unfair lock makes some waiter wait for 100 µs all the time, and each sleeper then left it idle. This was found by accident, in the control for combining. |
| No peek before a busy device's reads, and no read to confirm that it is empty. | Nothing that stood out of the noise. |
| Ports change workers every 20 ms, the checksum uses AVX2, the replay window is searched from its end, and a polling worker yields less often. | Not timed alone. |

The lock is now held 90% of the time at 53,000 connections a second: 1.9 µs for each packet, and five packets a turn. Four streams hold it 40% of the time. The cipher of small
packets is about a tenth of that, and the flow table's cache misses another. Shards would add a third at most, and [their costs](workers.md#shards-or-one-datapath-under-a-lock) still stand.

## The result

Medians of three rounds' ratios to the kernel, for e4021cc7 and 0513f65f, both with thin LTO.

| | 16 cores: before | after | target | 5 cores: before | after | target |
|---|---|---|---|---|---|---|
| one stream | 0.50 | 0.51 | 0.5 | 0.48 | 0.51 | 0.5 |
| four VMs' streams | 0.45 | 0.47 | 0.5 | 0.22 | 0.21 | 0.25 |
| four VMs' connections | 0.26 | **0.36** | 0.8 | 0.46 | 0.52 | 0.65 |
| a round trip | 1.68 | 1.62 | 1.5 | 1.53 | 1.50 | 1.5 |
| a gateway's streams | 0.41 | 0.42 | 0.5 | 0.23 | 0.23 | 0.2 |
| a gateway's connections | 0.30 | **0.40** | 0.8 | 0.50 | 0.54 | 0.6 |

Only the two bold gains stand out of the noise. Eight of the twelve targets are still missed. `wire.c` has no gateway, so the last two rows have no roofline.
Eight VMs' streams get 37 Gbit/s, which is 0.29 of the kernel's: both then fill 14 of the 16 cores.

`run.py --parts ceilings` gave next to no packets before and after, and so did its hosts at 0.2.0. It floods the socket of emulated VMs, and the agent drops nearly all that it reads as `overdue`.
That was [mended later](full-cores.md#a-flooded-port-got-nothing). A real guest's flood (`far.pps`) gets 224,000 packets a second through.

## More workers than cores

`run.py --parts neighbours` confines each agent to two cores after it has started eight workers. The cells are a bystander's worse p99 in ms, for each run.

| the flood | before | waiters yield | **and two workers are in use** |
|---|---|---|---|
| four VMs' UDP to a fifth | 34 | 5.9 | 23, 3.9 |
| SYNs from the outside | 18 | 35 | 6.4, 4.8 |

The agent now looks at its cores once a second, and deals all devices and ports out among that many workers. The machine's own noise reached 10 ms in these runs, without any flood.

## A ceiling for every row

`wire.c` now seals each datagram with the agent's cipher, has a gateway, and works on an underlay that cuts. It still sums no checksums. These runs of d9f99727 are from
another machine, a virtual EPYC, where the kernel's own path is half as fast as on the Xeon. **So the better ratios are no gain:** the agent's I/O had not changed, and its rates were about the same.

| 16 cores; median and range of three | kernel | `wire`, a thread for each VM | `wire,SPLIT=1`, one for each direction | Meshgate |
|---|---|---|---|---|
| one stream, Gbit/s | 9.3 (8.5 to 9.8) | 11.3 (10.7 to 11.6) | 13.3 (13.1 to 15.4) | 10.9 (10.3 to 12.1) |
| four VMs' streams | 38.5 (37.7 to 39.4) | 42.1 (40.3 to 43.3) | 37.7 (35.4 to 38.0) | 30.5 (28.8 to 32.1) |
| connections, 1,000/s | 61.7 (59.6 to 61.9) | 33.0 (32.5 to 33.4) | 37.0 (36.4 to 38.8) | 35.6 (34.9 to 36.5) |
| a round trip, µs | 111 (111 to 117) | 106 (103 to 112) | 263 (250 to 306) | 283 (214 to 301) |
| a gateway's streams | 39.0 (38.7 to 39.3) | 41.7 (36.5 to 41.8) | 35.8 (34.5 to 37.2) | 31.5 (31.0 to 33.7) |
| a gateway's connections | 54.3 (53.8 to 60.5) | 28.6 (25.6 to 29.5) | 32.7 (30.0 to 33.3) | 25.1 (24.9 to 29.3) |

[The manual](earlier-figures.md#a-real-host-and-gateway) takes the better of the two as the ceiling. On 5 cores only the first was run.

In a profile of four streams (46014c22), the cipher had 10% of the workers' time, the kernel's copy to them 7%, the checksum 7% and our own copy 1.5%. For connections no function of ours had 2%. Nothing was changed for it.

**A run that is worth nothing:** while the hypervisor took up to 10 of the 16 cores, four streams got 0.15 of the kernel's rate, and `wire` 0.35. Look at `stolen` first.
