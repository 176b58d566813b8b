# What a host holds, and what a packet costs

**The problem.** 4,000 agents share one machine, each under 6 MiB, and a median host holds about
29,000 remote ports. Each packet finds the caches cold. The first packet must cost about the same
at 10 rules and 1,000, and at 10 VMs and 40,000.

## Choices

**A port is a 32-byte row and two four-byte indexes.** Groups, flags and the high halves of its
three 64-bit ids are interned together. There is no index by MAC: a port with port security takes
frames only for its own addresses, so the address finds it. Ports with address pairs or no port
security go in a side table. A third index would have cost 6 to 11 bytes a port.

**The indexes are `hashbrown`'s.** An open-addressed table of our own would save one cache miss a
lookup. We did not build it: all of `Index::find` is under 2% of an agent's CPU (below).

**No cache of decisions.** Every packet walks the routers. OVN and MidoNet cache the result and must
then evict it; our largest tenant changes 60 times a second, so such a cache would seldom be warm.
Only the firewall's verdict is kept, with the version that gave it. We built such a cache later, and it
[saved 1 to 2.5%](cold-packets.md).

**Rules are compiled per group, when a packet first needs them.** Rules only allow, so those with
one remote merge into sorted runs. Prefixes nest, so one binary search and a few links find every
remote that matches. A scan of the raw rules stays, for `trace` and as the property test's model.

**Nothing expires on a timer.** Each new flow looks at three old ones; since
[cold-packets](cold-packets.md), every eighth looks at 24.

## Figures

`cargo bench -p meshgate-datapath`, on a 32-core machine that was shared and busy (load average
above 100), so read them as upper bounds. Nanoseconds a packet, medians, tag included, no I/O:

| VMs | rules | first out | later out | first in |
|---|---|---|---|---|
| 10 | 10 | 510 | 420 | 494 |
| 10 | 1,000 | 686 | 420 | 650 |
| 40,000 | 10 | 874 | 603 | 475 |
| 40,000 | 1,000 | 1,020 | 616 | 563 |

The worst of five runs gave 1,798 ns in the last row. A hundred times the rules cost a third more.
The rows with 10 VMs are switched and those with 40,000 are routed, which is part of that
difference. With 64 MiB written between packets, each figure was 5 to 41 µs, and the noise was larger
than any difference between rows.

| | |
|---|---|
| 29,000 ports, 1,934 networks, 4,000 hosts | 2,232 KiB: 78 bytes a port, everything counted |
| start with 40,000 ports | 15 to 23 ms |
| restart with those and 100,000 flows | 20 to 29 ms, without the process's start or page faults on the file |

We had aimed at 50 bytes a port. Rows and indexes alone take 44 to 55. 29,000 is just past a
doubling of the indexes, and networks and hosts take the rest. The whole agent had a median PSS of
2.7 MiB at 4,000 hosts, so we stopped there.

`perf` on 200 agents under `corvale.toml`: 72% of their time is the kernel's, and the datapath's
largest function has 1.8%. Tuning the tables further cannot buy much.

## A wrong guess

The first version queued every router interface until the end of a frame, in case its subnet came
later. For a snapshot of 1,900 networks that left about 300 KiB of freed heap in the process. Now
only interfaces whose subnet is missing wait.
