# Bursts and workers

**The problem.** All of a hypervisor's VMs together got 3 to 6 Gbit/s, a twentieth of what the kernel's bridge, VXLAN and conntrack carry on the
same 16 cores. A gateway got no more. In a profile of one stream the cipher took 11% and the kernel 27%. The rest was our own work for each of the 49
packets in 64 KiB, all on one thread.

All figures are from `benchmarks/one-host/ratio.py`, with an MTU of 1,500 and the packet socket. Guests, hosts and the gateway shared 16 cores of a
virtual Xeon, whose other cores were busy. One build varied up to twofold between tables, so compare only within one. No real NIC was used. The kernel
does not encrypt, and does not copy between its veth guests.

## The result

With LTO and the default flags. Each cell has the median and range of three runs of 1 s, alternated with the kernel, and then the ratio to the kernel.

| | 5 cores | target | 16 cores | target |
|---|---|---|---|---|
| one stream, Gbit/s | 11.8 (11.4 to 12.1); 0.49 | 0.5 | 12.2 (11.4 to 13.2); 0.48 | 0.5 |
| four VMs' streams | 22.1 (17.7 to 22.1); 0.24 | 0.25 | 39.6 (36.8 to 39.6); 0.40 | 0.5, and 25 Gbit/s |
| four VMs' connections, 1,000/s | 25.6 (24.6 to 28.0); 0.45 | 0.65 | 40.6 (40.6 to 41.5); 0.31 | 0.8 |
| a round trip, µs | 40 (35 to 45); 1.66 | 1.5 | 42 (40 to 48); 1.67 | 1.5 |
| a gateway's streams, outbound | 21.3 (12.8 to 23.6); 0.23 | 0.2 | 41.6 (39.4 to 42.7); 0.41 | 0.5 |
| a gateway's connections | 25.7 (13.7 to 28.3); 0.54 | 0.6 | 39.4 (37.7 to 41.7); 0.33 | 0.8 |

**A host and a gateway now pass 25 Gbit/s. Every ratio there but one misses its target, and those for connections miss by far.**

- **Against one thread,** alternated three times and both without LTO, on 16 cores: one stream 2.0 times, four streams 9.4 times, and connections 1.4 times.
  On 5 cores four VMs' connections gained nothing: 0.94 times (26,600 to 30,300 a second, against 16,200 to 38,400).
- **With the underlay cut to its MTU in software,** in two runs on busy cores: one stream 5.8 and 6.5 Gbit/s, where the kernel had 6.7 and 7.9. Four streams had 14.4 and
  17.5, and the kernel 7.6 and 11.0. At 1% loss one stream had 3.0 and 6.2, with every byte right, and the kernel 3.6.
- **Open vSwitch 3.1's userspace datapath,** in one run on 16 cores: 1.7 Gbit/s for one stream, 2.0 for four, 20,300 connections a second, and a round trip of 156 µs.

## One verdict for a burst

| option | verdict |
|---|---|
| Seal 64 KiB as one record. | The fastest spike, but it fell to 0.04 Gbit/s at 1% loss. |
| Pass the whole segment through the pipeline. | Every MTU check, queue, capture and forwarded packet would have to know of it, and so would each new feature. |
| **Decide the first segment as an ordinary packet, and let the rest follow it.** | Chosen. Only conntrack sees the whole length. On any verdict but "forward now", the rest are decided one by one, so there is no second set of rules. |

The receiver decrypts consecutive datagrams, joins them before the verdict, and writes them from where they lie with one `writev`. The tunnel's format is unchanged.

| one run, one worker, no LTO | kernel | before | with bursts |
|---|---|---|---|
| a stream between hosts, Gbit/s | 18.8 | 4.0 | 7.5 |
| on one host | 26.9 | 4.5 | 13.7 |
| one VM's connections, 1,000/s | 85 | 18.2 | **13.5** |

Connections fell because the second thread, which wrote to devices, went too. They came back, to 20.6, once a full worker could give one direction of a VM away.

## Shards, or one datapath under a lock

Shards by port were measured as their upper bound: four whole agents on each host, which share nothing (`meshgate,shards=4`). Shards inside one agent were not built.

| two runs, no LTO | four streams, Gbit/s | four VMs' connections, 1,000/s | small packets, 1,000/s |
|---|---|---|---|
| kernel | 84.3, 84.8 | 113, 125 | 413, 491 |
| shards that share nothing | 30.4, 31.4 | 53, 58 | 947, 970 |
| a lock whose waiters sleep | 20.2, 20.2 | 27, 28 | 411, 430 |
| **a lock whose waiters spin for 50 µs** | 27.2, 28.1 | 31, 32 | 488, 555 |

**Shards are faster:** by a tenth for bytes, and by three quarters for connections. The lock was chosen all the same:

- Bytes were the shortage. The main workload needs 4,700 connections a second of a gateway, and 125 of an average host.
- With one writer, the flow table, the nonces, the replay windows and a move's freeze are as they were. No file depends on the number of workers.
- Shards would each hold a copy of the config, since packets change it, or a gateway's 90,000 ports. Their number would be fixed by their files. Traffic
  within a host, broadcasts, claims of virtual IPs, health checks and a gateway's health would all cross them.

The guess was that deciding takes 0.7 µs, as it does in memory, so that the lock would allow 150,000 connections a second. Between system calls, and on
another core each time, it takes about 3 µs, and no function has over a tenth of that.

## What each further change gave

| change | gain by itself |
|---|---|
| Spinning for the lock. | Above. A sleep and a wake-up in a virtual machine take ten turns at the lock. |
| A replay window of any width. | With 64 packets, eight workers carried 6.5 Gbit/s, and dropped 290,000 packets as replays. |
| A full worker gives a port away. | By the hash alone, four VMs used three of eight workers. It was measured only together with the window: 17.6 Gbit/s. |
| No queue while one tenant is alone. | One stream 8.9 to 9.7 Gbit/s, and four 27.7 to 31.9. Tenants that compete still pay that: a queued burst is copied once. |
| Polling for 100 µs, after eight short gaps. | A round trip 57 to 38 µs, and its p99 87 to 55. The kernel had 25. Each agent then takes a core in place of a third. It gives streams and connections nothing. |
| Eight source ports. | Nothing on veth, and no loss: 37.3 and 36.3 Gbit/s, 33,300 and 33,000 connections a second. The guess was that it would cost a fifth, since small packets of different flows no longer share a send. |
| A checksum with half the instructions. | Nothing that the profile could show: 4.9% before, and 5.3% after. |

## One tenant against another

`run.py --parts neighbours --seconds 3`, one run each. The cells are a bystander's p99 in ms, which is 0.5 without a flood. It lost nothing in any run.
That benchmark confines each agent to two cores after it has started, so it gives the last column unless the agents get `--workers 2`.

| the flood | one thread, before | two workers, at first | **two workers** | eight workers on those two cores |
|---|---|---|---|---|
| one VM's UDP through NAT | 4.2 | 5.7 | 2.2 | 0.7 |
| four VMs' UDP to a fifth | 5.2 | 8.9 | 2.5 | **53** |
| SYNs from the outside | 7.5 | 6.7 | 4.9 | **32** |
| UDP from the outside | 11.3 | 3.0 | 5.0 | 4.7 |
| 88-byte segments | 8.2 | 8.9 | 0.8 | 0.9 |
| 60 KB frames into a route loop | 2.5 | 5.8 | 0.7 | 1.5 |

At first a turn read 1,024 packets from one VM, and now it reads 128. A row also depends on whether the hash gives the bystander the flooded worker.
With eight workers the SYNs at first cost 129 ms: the kernel spread them over eight queues, none filled, and so the gateway's filter never came on.
A small packet from the outside now counts in its queue once for each worker. [The lock](the-lock.md) goes on from here.

## The roofline

A worker spends about 45 µs on 64 KiB. The kernel's two copies and the zeroing of its fresh pages take 18% of that, the rest of the kernel about 24%, the
cipher 14%, the checksum 5% and our one copy 3%. With nothing but the kernel and the cipher a worker would carry about 20 Gbit/s, and it carries 11 to 13. To pass
that needs vhost-user and AF_XDP, which take the copies away.

A connection costs the kernel's own path 135 µs of CPU, guests included. Shards that share nothing spend 225 µs, since each packet passes two agents' sockets. So even those
would reach only about 0.6 of the kernel's connections on the same cores.
