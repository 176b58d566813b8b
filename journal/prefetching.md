# Fetching a woken agent's memory all at once

**The problem.** On one machine with 4,000 hosts a connection cost 900 µs of CPU at 20,000 a second, and 460 at 50,000.
The target is 140 at 150,000. [Earlier work](cold-packets.md) had blamed the TLB, and got 4 to 5%.
**This got 14% of a host's CPU side by side, and 3 to 13% of the whole fleet's. The target is still missed.**

## What a connection does

`corvale.toml` at d9a0f00 on a virtual 32-core EPYC, shortened to 12 s. The counts are for the whole machine, guests included,
by `perf stat` on tracepoints, in one second of the boot storm.

| for each connection | 20,000/s | 50,000/s |
|---|---|---|
| context switches | 24.7 | 11.8 |
| system calls | 63 | 35 |
| kernel timers started | 21 | 11 |
| interrupts sent to another core | 4.9 | 1.1 |
| UDP send calls; receive calls | 8.3; 9.0 | 5.0; 5.6 |
| writes to TCP streams, mostly batches of config and their confirmations | 3.1 | 1.6 |
| cores over the run: hosts; gateways; control plane; guests | 11.7; 2.0; 3.5; 2.4 | 16.2; 2.3; 3.4; 3.6 |

At 50,000 a second, half of a host's time is the kernel's: 19 points for sending UDP and waking its receiver, and 18 for
epoll and the switch. The other half is spread over about a hundred loads that miss the cache. The largest has 2.6%.

A small program told what such a miss is. Two hundred processes on one core woke each other in turn, and each followed a chain of
loads through 90 lines in 30 pages. Other work shared the machine.

| the lines are | one after another, µs | all prefetched first, µs |
|---|---|---|
| each process's own | 20.6 | 1.2 |
| its own, in a huge page | 12.6 | 0.8 |
| shared by all, as code is | 1.6 | 1.1 |

So the cost is each process's own data, at about 200 ns a line, and the TLB is the smaller part. Misses that overlap are almost free.

## The attacks

Side by side in one run, as `benchmarks/compare-agents.py` does it: 500 hosts in real time, 8 connections a second each, with
even callers. Each row adds to the one before. All are in 5e2ce73, behind a switch.

| | µs a packet | change so far | kept |
|---|---|---|---|
| before | 29.9 | | |
| a host's few tenants and ports in sorted arrays, and small tables read without their index | 28.1 | -6% | yes |
| on waking, prefetch the stack and the packet loop's own fields | 27.8 | -7% | yes |
| and the buffers, the ring and those arrays | 26.9 | -10% | yes |
| for each packet, prefetch its port, its tenant and the tenant's small tables | 26.6 | -11% | yes |
| a timer that stays set, in place of epoll's timeout | 25.6 | -14% | yes |
| the code in huge pages | 25.1 | -16% | no: 0.9 MiB more RSS, which already misses its target |
| the heap in a huge page | 24.5 | -18% | no: another 1.1 MiB, all of it private |
| no AVX-512 registers to save, and no restartable sequences | 24.4 | -18% | no |

The standing timer [once gained nothing](packet-io.md), in a run of 200 hosts; here each core had 250 such timers. It is
set only for deadlines at least 100 ms away, because nearer ones are mostly called off at the next wake-up.

These went in with it, and were not measured apart:

- **Gateways** found tenants, ports and claims in B-trees, which were a fifth of their CPU. They now use hash tables.
- **The guests** prefetch the rings that have news, and keep each connection's two timers out of their large heap. That is the lab's gain.
- **A busy emulated host** yielded its core after 2 ms, so its share shrank as the core filled. It now runs as long as it last waited, up to 10 ms.

## What did not work

- **Prefetching for the next packet of a batch** (c9cd78c, removed in 8c5ac07), with the sender's replay window. On full cores, at
  3.5 packets a wake-up, it gave 18.30 and 18.49 µs a packet against 18.31 and 18.35. I had expected 5%.
- **I expected a quarter from the prefetches, and they gave 5%.** They are not free: afterwards they were 4.7% of the profile themselves,
  probably for walking cold page tables. And a large tenant's lookups are chains, whose next address is not known in time.

Not built, because the profile gave each too little:

| | why not |
|---|---|
| connected sockets | Route lookups are under 2%, and a host would need a cold socket for each peer. |
| GSO | It is there, but a quiet host's few packets go to different peers. |
| fewer probes of gateways | They are about 3% of the wake-ups at 20,000 a second, and they are what keeps a packet from being sent twice. |
| one socket for data and control | Choosing between the two is about 3% of a host and 5% of a gateway, but control would queue behind tenants. |
| guests that answer within the host's wake-up | Inside its process they would escape the judge. Outside it they must spin on cores that we lack. |

## On the whole fleet

`corvale.toml` on a virtual 32-core EPYC, shortened to 20 s with its events at their usual rates:

```sh
bin/meshgate bench workloads/corvale.toml --out /tmp/run --set traffic.connections_per_s=RATE \
    --set duration_s=20 --set event.0.at_s=1 --set event.0.vms=900 --set event.0.over_s=18 \
    --set=event.{1,2}.{at_s=1,count=18,over_s=18} --set=event.3.{at_s=10,vms=300,over_s=3}
```

"With" is e78d0d8, and "without" is the same with 2af77fb and 5e2ce73 reverted. They are in the order run. Times are p99 in ms.
"Withheld" is the cores that the hypervisor gave to others.

| /s | | µs a connection | cores: hosts; gateways; guests | effect | set-up | first try | withheld | result |
|---|---|---|---|---|---|---|---|---|
| 50,000 | without | 534 | 19.0; 2.6; 3.5 | 432 | 369 | 97.57% | 0.8 | failed on first try |
| | with | 519 | 18.4; 2.5; 3.5 | 136 | 129 | 99.94% | 0.3 | passed |
| | without | 475 | 17.0; 2.4; 3.4 | 103 | 70 | 100% | 0 | passed |
| | with | 413 | 14.4; 2.1; 3.1 | 74 | 43 | 100% | 0 | passed |
| 100,000 | with | 263 | 19.0; 2.6; 3.8 | 294 | 262 | 99.19% | 0 | passed |
| 50,000 | without | 439 | 15.6; 2.2; 3.3 | 90 | 50 | 100% | 0 | passed |
| | with | 418 | 14.6; 2.1; 3.1 | 71 | 54 | 100% | 0 | passed |
| 150,000 | with | 179 | 19.0; 3.1; 4.1 | 7,798 | 6,291 | 89.97% | 0 | failed: 57 `applied_late`, 17,794 `wrongly_dropped` |

The pairs gained 3, 13 and 5%, which is less than side by side. The control plane's 3 cores do not change, and a host that is cheaper
is woken more often. The machine also grew faster from run to run, which favours "with". The product's share of the gain is the hosts'
and the gateways'; the guests' 0.2 cores are the lab's. A real host that has its caches to itself will gain less, and was not measured.

Earlier, on a machine that lost more to its hypervisor, the work was compared with baae469, before tunnels were encrypted. The two runs
above 100,000 had `--threads 8`. A collapse is an invalid run with a first try under 60%.

| /s | baae469 (withheld) | with this work (withheld) |
|---|---|---|
| 80,000 | collapsed (4.0); collapsed (6.2); failed with 19 `wrongly_dropped`, 324 µs (0.6) | passed, 317 µs (1.5); collapsed (6.9); passed, 318 µs (1.1) |
| 100,000 | | collapsed (5.3) |
| 120,000; 150,000 | | both invalid and shedding, at 221 µs (0.3) and 176 µs (0) |

## What is left

Once the hosts' cores are full, CPU per connection is only the cores divided by the rate. More load makes the round of each core longer,
and each wake-up takes more packets. At 150,000 a second some packets wait for over 100 ms, and hosts shed. To pass there at 140 µs, the
hosts would have to carry on 15 cores what they now fail to carry on 19. Half of their time is the kernel's, so I see no tuning that does it.
