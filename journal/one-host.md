# One host, beside OVN

The goal, between two Linux namespaces through a router and a firewall: three times OVN's throughput
and new connections, at a third of its CPU for each. **Throughput is met. The other two are not.**

`sudo benchmarks/one-host/run.py` makes our figures. Each host is a namespace on a bridge. OVN 25.03
ran on its userspace datapath in the same shape, with its own load tool, which does the same thing:
connect, one byte each way, close.

Three rounds, alternately, on eight cores that other work kept busy (load average 60 to 125). Nothing
here was measured on a quiet machine. On one, OVN has given 0.9 Gbit/s, 9,200 connections/s and 202 µs.

| | Meshgate | OVN | ratio, by round | goal |
|---|---|---|---|---|
| TCP, Gbit/s | 2.80, 1.62, 4.46 | 0.58, 0.35, 0.62 | 4.9, 4.6, 7.2 | 3 |
| connections/s, 32 threads | 9,266, 7,395, 13,611 | 4,614, 5,548, 8,771 | 2.0, 1.3, 1.6 | 3 |
| CPU for each, both hosts, µs | 83, 189, 152 | 216, 196, 197 | 0.38, 0.96, 0.77 | 0.33 |
| connections/s, 1 thread | 4,105, 2,098, 2,054 | 828, 493, 1,445 | 5.0, 4.3, 1.4 | |
| ping, median, µs | 57, 161, 302 | 560, 628, 566 | | |

Two earlier rounds, before the second thread and at load 210 to 280, gave ratios of 1.0 and 1.4 for
connections. Our guests have an MTU of 1370 and offloads. OVN's have 1500 and none, because it does not
finish checksums.

## Why connections miss

Our own code is not the cost. In a profile, 45% of the agent's time was the guests' TCP stack, which
runs inside the write to the TAP, and 20% was sending UDP over the bridge. A connection's packets differ
in size, so GSO seldom joins them.

The best rate seen was 18,925 a second, with more cores to spread over. See [packet-io.md](packet-io.md)
for the second thread that got there.

## The other figures, from the same rounds

| | |
|---|---|
| a host's ceiling, 60-byte frames to four hosts, packets/s | 94,000, 173,000, 163,000 |
| the same to one host, where GSO joins them | 161,000, 134,000, 228,000 |
| a gateway's ceiling, inbound to four hosts | 203,000, 161,000, 179,000 |
| a first packet on both agents, µs: 10 VMs and 10 rules | 2.98, 5.37, 7.78 |
| with 1,000 rules | 2.95, 5.93, 7.90 |
| with 40,000 VMs | 3.28, 5.17, 7.76 |
| SIGKILL, then from spawn to first packet, ms | 31 to 60, median 44; 5 of 15 over the goal of 50 |

The ceilings are floors: the agent got only 0.4 to 0.9 of a core. The restart is with 154,000 flows and
a tenant of 40,000 VMs, at which the agent's PSS is 13.5 MiB. The first packets go to one VM, so they
show that no step walks the rules or the VMs, and not what a larger table costs in cache misses.

## Again, later

Two more rounds, alternately, at f215fb3, with everything on four cores. The machine's load average
was 95, mostly on other cores.

| | Meshgate | OVN | ratio | goal |
|---|---|---|---|---|
| TCP, Gbit/s | 2.51, 2.07 | 0.57, 0.57 | 4.4, 3.6 | 3 |
| connections/s, 32 threads | 8,283, 7,554 | 5,362, 6,371 | 1.5, 1.2 | 3 |
| CPU for each, µs | 164, 143 | 229, 283 | 0.71, 0.51 | 0.33 |
| from spawn to first packet, ms | 27 to 37 in all ten | | | 50 |

Connections still miss. A new profile showed the same as the old: the guests' TCP and the UDP send.
A [cache of decisions](cold-packets.md) saved under 1% on busy emulated hosts, so we did not try it here.

The restart was not made faster; it depends on having a core. With a compiler on the same four, ten
restarts took 64 to 147 ms. Its CPU goes about equally to indexing the flows and replaying the config.
