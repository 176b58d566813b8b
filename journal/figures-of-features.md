# Figures of single features, before release 0.4.0

These were taken while 0.4.0 was being built, most of them at commit `46014c22`. They stood on the features' pages, and were not taken again for 0.5.0.

## IPv6

The target is for IPv6 to be within 15% of IPv4. These figures are of 46014c22, on 16 cores of a virtual machine.

| IPv6 as a ratio to IPv4, between Linux guests | a TCP stream | new connections | small datagrams | a round trip's time |
|---|---|---|---|---|
| to another host | 1.00 | 0.97 | 1.10 | 0.97 |
| through a gateway | 0.99 out, 0.93 in | 0.94 | 1.06 | |

Each is the median of five alternating rounds, and a single rate was up to 32% from its median:

```sh
sudo benchmarks/one-host/ratio.py meshgate meshgate,OVER_IPV6=1 --seconds 1 --rounds 5 \
    --tests far.s,far.cps4,far.pps,far.rr,fip.s,fip.r,fip.cps4,fip.pps
```

In the datapath's benchmark an IPv6 packet takes from 2% less to 11% more time than an IPv4 one. Those are 24 figures, each the median of 15 alternating runs of
`cargo bench --profile agent -p meshgate-datapath --bench host -- warm packets`, and of the same with `warm ipv6`.

At that commit `workloads/dual-stack.toml` passed its one run, with 4,000 hosts and 20,000 new connections a second on a 32-core machine.

**IPv4 misses its own target,** which was to become at most 3% slower. Its sender takes [3.7 to 3.9% more instructions](ipv6.md#where-the-last-65-go) than before IPv6, other features included.

## QoS

`benchmarks/one-host/limits.py --seconds 8` measures the share of a limit that iperf3's TCP data gets, with two gateways. The aim is 95%.
These are from commit `46014c22` on a shared 32-core machine: three runs of each limit, and six at 5 Gbit/s.

| limit in Mbit/s | 10 | 100 | 1,000 | 5,000 |
|---|---|---|---|---|
| three VMs on two hosts behind a router, out | 96.5 to 97.4% | 96.2 to 96.4% | 96.2% | **85.6** to 95.6% |
| three VMs on two hosts behind a router, in | 95.8 to 98.7% | 96.2 to 96.4% | 96.2% | **93.7** to 96.3% |
| a floating IP, out | 96.1 to 96.4% | 96.2% | 95.8 to 96.2% | **90.0** to 96.1% |
| a floating IP, in | 96.1 to 96.2% | 96.0 to 96.2% | 96.1 to 96.2% | **72.1** to 96.2% |

**At 5 Gbit/s, 10 of the 24 tests missed the aim.** So does a low limit on a machine that is short of CPU, because no more than the burst is made up after a pause:
with six times as much work as cores, a floating IP got as little as 54% of 10 Mbit/s.

With `--neighbours`, it measures two VMs of another tenant, on the hosts of a limited port and of its peer. They lost none of 144,000 probes while that port was busy.
They share the agents' CPU with it, so their TCP can be slower. These are three runs of 2 s, on 16 cores:

| the limited port | the neighbours' TCP, in Gbit/s | their round trip's p99, in ms |
|---|---|---|
| is idle (six runs) | 5.9 to 9.4 | 0.7 to 1.5 |
| fills 10 Mbit/s each way with TCP | 7.7 to 8.6 | 0.8 to 0.9 |
| sends a flood, at that limit | 8.1 to 8.2 | 0.7 to 2.6 |
| is sent a flood, at that limit | 6.6 to 8.2 | 0.8 to 1.4 |
| runs TCP each way under 5 Gbit/s | 6.8 to 7.9 | 1.9 to 2.8 |

## Load balancers

From the POST of a tree with 5 members and a monitor to a member's answer, 5,000 load balancers took 6.0 ms at p50, 62 ms at p99 and 126 ms at most.
That is one run of `46014c22` on 32 quiet cores, with 4,000 emulated hosts that also carried 20,000 connections a second:

```sh
bin/meshgate bench workloads/balancers.toml --out /tmp/run
```

The other figures are from debug builds on a busy machine. `benchmarks/balancers/edits.py` times the API:

| | p50 | p99 |
|---|---|---|
| the POST of one more member, beside 10 | 2.3 ms | 3.0 ms |
| the same, beside 1,000 | 2.4 ms | 4.1 ms |

`benchmarks/balancers/linux` uses Linux guests on 4 cores:

| | |
|---|---|
| of 10,000 connections from the outside, those broken while 100 members come and go and a gateway is killed | 0 |
| the agents' CPU time for a connection, against one straight to the member | 0.95 to 1.12 times with 2 members, and 1.09 to 1.43 with 1,000, in six rounds. That misses the goal of 1.2 |
| a dead member's last new connection, under a monitor that may take 3 s | after at most 3.02 s, or 1.34 s if its host died, in five rounds |

## Virtual IPs

The aim is 100 ms from the announcement. **Among 4,000 hosts on one overloaded machine, the last host missed it.**
`benchmarks/segments.py 10 4000` makes six failovers for each cell, with an agent and an emulated VM for each host, and fails on a miss.
These are two or three runs' medians and their worst failover, on 28 cores with a load average of 140 to 350. [The journal](virtual-ips.md#time) has an earlier, faster run.

| follows | the store is | 10 hosts | 4,000 hosts |
|---|---|---|---|
| the floating IP, at both gateways | up | 2 to 14 ms; 31 ms | 11 to 53 ms; **121 ms** |
| | down | 2 to 13 ms; 27 ms | 15 to 16 ms; 29 ms |
| the last host | up | 1 to 17 ms; 52 ms | **116 to 176 ms; 220 ms** |
| | down | 1 to 5 ms; 8 ms | **287 to 640 ms; 1,806 ms** |
