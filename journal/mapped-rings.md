# A mapped ring for busy devices

**The problem.** Through TAPs a core forwarded a fifth of what Open vSwitch with DPDK does, and the kernel had 70% of it. Each frame of a TAP cost two system calls,
because a packet socket drops a frame with UDP fragmentation offload (UFO) [unless it is peeked at first](bugs/0.3.0/K62-first-ufo-datagram.md). A spike had read a TAP through `PACKET_RX_RING`, but without offloads.

[The datapath's page](../docs/internals/datapath.md#reading-a-device) says how it works today. **No real NIC was used for any figure here.**

## What a ring cannot do

A ring has virtio headers for all its frames or for none, and cannot be peeked at. It drops a frame whose offload the header cannot express.
By our reading of the kernel it also leaves that frame's slot marked as taken, and so takes no later frame.

| option | why, or why not |
|---|---|
| A ring without virtio headers | It cannot tell several short UDP datagrams that are to be cut from one long one, nor where a checksum inside a guest's own tunnel begins. |
| One ring for all frames, given up at the first UFO frame | An old guest would lose a datagram after each restart of the agent, which is K62 again. |
| An eBPF filter that reads the frame's offload | It is exact, but the agent would need `CAP_BPF`. |
| **A classic filter that sends the ring only frames that cannot have such an offload** | Chosen. A guest that breaks that rule harms only itself, and only once. The price is a merge by timestamps, and one system call for each batch to see that the socket is empty. |

| when a device gets one | why, or why not |
|---|---|
| As it is attached | The kernel waits for an RCU grace period to make one, so a restart with 100 devices would take seconds longer. Each idle VM would pin 4 MiB. |
| When it is busy, with a filter on each of the two sockets | Two filters cannot be changed at once, so frames would be lost or read twice. |
| **When it is busy, with both sockets in one fanout group** | Chosen. The group's one program gives each frame to exactly one socket. |

`PACKET_QDISC_BYPASS`, which the spike used for writes, drops a burst that the guest's device cannot take whole, and hides frames from `tcpdump`. It is not used. Frames for one device are written with one `sendmmsg`.

## Measurements

`benchmarks/one-host/packets.py --rounds 3`, with one forwarding core on each host, and release builds without link-time optimisation or a profile. The four cores of a virtual AMD EPYC were shared with compilers,
at a load of 100 to 230 on 32 cores. So the rates vary threefold, and the CPU time for each packet is the steadier figure. The last column adds [shared datagrams](shared-datagrams.md#by-default), and the other changes of that day.

| each of three alternated runs | Open vSwitch with DPDK | before | with rings | with shared datagrams too |
|---|---|---|---|---|
| 120,000 flows: thousands a second | 108, 99, 348 | 54, 45, 110 | 72, 94, 113 | 80, 163, 293 |
| the sender's µs for each | 5.3, 5.3, 2.6 | 11.9, 12.1, 8.1 | 8.8, 8.1, 6.9 | 4.0, 5.0, 3.1 |
| the receiver's | 5.0, 4.5, 2.7 | 7.2, 7.0, 6.4 | 6.2, 6.3, 5.5 | 4.7, 5.7, 3.0 |
| 1,384 bytes: thousands a second | 90, 84, 315 | 66, 56, 118 | 85, 142, 229 | 74, 141, 244 |
| connections: thousands a second | 15, 16, 56 | 6, 5, 10 | 6, 12, 25 | 8, 21, 25 |
| a round trip's median, in µs | 14, 13, 12 | 226, 173, 56 | 240, 225, 45 | 185, 55, 48 |

One run with rings lost 3,974 packets of the 120,000 flows. A later one of the last column did 99,000 a second and lost 202, beside 194,000 and 1,024 for Open vSwitch.
Neither loss was traced; a stall of a core would do it. The benchmark now sends each flow about four packets before it is timed.
Without that, half of a slow system's timed packets were its caches' misses.

**The last column is 0.74 to 1.6 of Open vSwitch's rate, but that does not show the target of 0.8.** Open vSwitch spins, and suffers more from a shared core. In two earlier runs in which it had its cores it did 539,000 and 586,000 packets,
and 95,000 and 111,000 connections. Our best runs are half of the one, and a quarter of the other.

## What stands in the way

**The write to a TAP.** `benchmarks/one-host/tap_writes.c` only writes frames of 64 bytes to a TAP that another core reads. In three rounds, each frame took the writer:

| `write` | `sendmmsg` | the same, past the qdisc | a mapped ring for sending, past the qdisc |
|---|---|---|---|
| 1.8 to 2.4 µs | 1.6 to 2.1 | 1.7 to 1.8 | 2.4 to 3.2 |

Open vSwitch's whole packet takes 1.7 to 1.9 µs on this machine, so 0.8 of its rate leaves about 0.4 µs for UDP, the cipher and the verdict. The kernel makes a buffer for each frame, which the guest's core frees.
We had hoped that a ring for sending would help, and it is the slowest. XDP can pass frames to a TAP without such buffers, but needs `CAP_BPF`, and was not tried.

**vhost-user avoids that write, and was not begun.** It must come whole. The spike's guest lost its carrier at each restart, so another process must hold the socket and the guest's memory meanwhile.
It also needs offloads, a log of dirty pages for live migration, Nova's binding, the hook, and a defence against memory that is cut short. `Medium` (`agent/net/device`) is where it would join. With it, [the lock](verdict-cache.md#what-bounds-several-workers) becomes the wall.

**Gateways** still read and write their TUN with one call for each packet. AF_XDP was not built. In one pair of runs at a load of 110, 41,000 packets a second came in through a gateway before, and 40,000 after.
