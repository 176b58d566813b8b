# What a packet costs an agent that has slept

**The problem.** With thousands of agents on a machine, nearly every packet is a wake-up. Our own code
then takes about 10 µs, against 0.5 µs warm, and is over a third of an agent's CPU. No function has
more than a tenth of that. **We got 4 to 5% of the agent's CPU back, far less than we hoped.**

## What the profile says

The samples sit on single loads, each the first touch of a page. A function that only turns a mapping
into a slice cost 0.25 µs a packet. The first instructions after `epoll_wait` cost 1 µs. Packets used
about 70 pages of code. The machine is a VM without performance counters, so that these are TLB misses
is an inference.

## What we tried

`benchmarks/compare-agents.py`, 200 hosts on two cores, of a machine that was busy. Each figure is the
change in CPU for each packet, against a build in the same run. Differences under 1% are noise.

| option | change, by run | kept |
|---|---|---|
| a cache of each connection's decision | -2.5%, -1.1%, +1.1%; on four half-idle cores -0.1%, +0.4%, -1.0% | no |
| the same at 400 connections a second a host | -0.7% | no |
| the same, never voided and with 256 places: wrong, but an upper bound | -3.5%; on four cores -1.8% | no |
| fewer pages of data | -2.2%, -2.1% | yes |
| the hot functions linked side by side | -2.1%, -2.0%, -4.4%, -1.8%, -2.6%; on four cores -0.1%, -1.9% | yes, and later removed |
| **both that were kept** | 21.6 to 20.7 µs, and 27.2 to 25.9 µs | |

None of this was measured with 4,000 hosts, where the caches are colder still.

### The cache

It is da9a4a9, removed in 4eda873. One entry held all that the pipeline had decided for a connection,
and any change of config voided them all. Debug builds checked every hit against the pipeline.

We expected 9%, since five packets in six belong to a known flow. That was wrong twice.

- **It served 52% of the packets.** The rest were ARP, the first packet each way, and standing
  connections, whose entries were void or replaced a second later.
- **Those that it served were the cheap ones.** They come within a millisecond of their connection's
  first, which has just warmed the tables. The cold misses are the first packet's, and no cache of
  decisions helps that one. The cache's own pages were new misses too.

A narrower rule for voiding would have kept the standing connections. The upper bound says that it
would add 1%. Neither is worth a second way through the firewall, and 450 lines.

### Fewer pages of data

These were measured together.

- The mapped tables are plain slices. Each access had been a call through a boxed trait object.
- A batch's headers and its first datagram share a page.
- A lone datagram leaves by `sendto`, and touches one buffer instead of four.
- An ARP reply, and a frame for a ring, are put together on the stack.
- Every eighth new flow sweeps 24 old ones, instead of each sweeping three.

### Code side by side

A script turned a profile into a linker script of function names. Any rename defeated it without a
word, so it has since been removed, at a cost of the 2% or so in the table.
Profile-guided optimisation would also split each function. We did not try it: its profile must match
the compiler and the source.

## What is left

Over half of a wake-up is the kernel's, and a quarter of our share is waking at all. What would help is
still fewer wake-ups, as [packet-io](packet-io.md) says. [Later](prefetching.md) the misses turned out to be mostly
the caches', and not the TLB's.
