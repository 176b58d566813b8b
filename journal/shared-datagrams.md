# Several small packets in one datagram

## The problem

A small packet's trip through two kernels' UDP costs more than its verdict and its cipher together. The kernel's segmentation offload saves that trip only for a run
of equal sizes to one peer, and the packets of many flows differ by a few bytes. It was also hoped that fewer datagrams would let [the main job](where-the-time-goes.md) hold on machines whose links jam.

**It gave a busy host 19 to 58% more small packets, on a crowded machine. It gives the main job nothing.**

## The options

Only the chosen ones were built.

| the datagram | why, or why not |
|---|---|
| One header and one tag for several frames | It would also save 88 bytes and most of the cipher for each. But replay windows, held packets and the fair queue all take one packet with its own proof, and each would need a second way. |
| Pad frames to equal sizes, and leave it to the kernel | It needs no new format. But a real wire still carries each packet alone, and the receiver cannot tell padding from [a trailer](../docs/internals/tunnel.md#the-packet). |
| Whole sealed packets, each behind a length | The lengths would move the fields by which the receiver's kernel chooses a worker. |
| **Whole sealed packets, with the length in place of the format's byte** | Chosen. It adds no byte, a packet that is alone is unchanged, and nothing above the socket knows of it. Only packets with up to 159 bytes of payload can be followed by another. |

| who may be sent one | why, or why not |
|---|---|
| All, once every process has the new format | An agent that is then rolled back would lose packets until its peers heard of that, and for ever without a relay. |
| A peer that said so in its handshake | Most sessions [have no handshake](first-packets.md), and no bit of a data packet's header is free. |
| A peer that has lately offered it, in a timestamp packet | This is safe without an operator. But it costs packets and state for each peer, and is needed for one release only. It was [chosen later](#by-default). |
| All, if the operator says so | Chosen at first, as `--share-datagrams`. |

Packets are joined only for one port, since the receiver's kernel gives a datagram to the worker of its first packet. Otherwise a flow's packets would reach different workers, and overtake each other.
Nothing waits: a socket is flushed after as many packets as before, and at the end of each turn.

## One host

`benchmarks/one-host/packets.py meshgate meshgate,--share-datagrams`, with one worker on each host, TAP devices and the cache of verdicts. No real NIC was used. The same program ran with and without the flag, alternately, three times each.
Other work kept the machine at a load of 130 on 32 cores, so all rates are low, and only large differences mean anything.

| thousands a second | without | with |
|---|---|---|
| 120,000 flows, 60 to 75 bytes | 89; 97; 100 | **126; 136; 184** |
| connections | 14.7; 15.0; 16.2 | **21.0; 22.4; 25.4** |
| one flow, equal frames | 218; 227; 260 | 206; 246; 278 |
| 1,384 bytes | 146; 175; 197 | 188; 207; 233 |
| a round trip's p50, in µs | 44; 45; 59 | 41; 46; 46 |

No packet was lost. Large packets are never joined, so their row shows the noise: 18% between the medians.

Two later sets were worse disturbed: other programs ran on the same four cores, and left an agent about half of its own.

| medians, in thousands a second | three pairs: without; with | four pairs: without; with | there, the sender's µs for each |
|---|---|---|---|
| 120,000 flows | 66; 78 | 56; 88 | 11.4; 6.5 |
| connections | 7.0; 9.1 | 8.4; 8.7 | 58; 49 |
| one flow | 98; 88 | | |
| 1,384 bytes | 125; 95 | 95; 75 | 5.9; 5.9 |
| 120,000 flows in through a gateway | 81; 82 | | |

So the gain for small packets held in every set, and that for connections is less sure. Large packets were slower with the flag in these two sets, and faster in the first, at an equal cost where that was recorded.
They are copied once more, so time them on a quiet machine before the flag becomes the default. The gateway was not the bottleneck of its row, but the host behind it used 0.36 cores in place of 0.71.
In one of the ten runs with the flag, 1,387 connections were unfinished 100 ms after the end. No run without it had any. That was not traced, and a stall of those cores would look the same.

## The main job

`corvale` with 80 hosts on five loopback machines at 2,000 connections a second passed with the flag on every agent. Between the machines, 10,162 datagrams a second carried tenants' packets without it, and 10,025 with it.
That is 1.3%, in one run each, and a fleet of 4,000 has fifty times as many peers to spread its packets over. A connection's packets take turns in the two directions, so none finds company.
[The switch](switch.md) does for the benchmark what this cannot.

## By default

Once busy TAPs [had rings](mapped-rings.md#measurements), UDP was the sender's largest cost, and a flag would have kept the gain from everyone who does not find it. So a receiver now offers to read shared datagrams, and the flag is gone.

The cost that had been feared is small. A sequence's low bits count packets, so a receiver looks at a peer only at every 512th packet, and keeps state only for peers that have just sent one. A peer that sends under 10,000 packets a second gets no offer,
which is nearly every peer in the main job. The others get at most 100 a second. An offer holds for 50 ms, which is about what a restart takes, so a rollback needs no step of its own. A packet that cannot share is no longer copied once more.

With an agent of 0.4.0 as the sender, and then as the receiver, 120,000 flows lost no packet. A rollback under such a load was not run, and neither was the main job.
