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
