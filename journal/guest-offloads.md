# Offloads inside a guest's tunnel

**The problem.** At 70bddfae, 12,000 bytes sent with `UDP_SEGMENT` through a guest's VXLAN never arrived, and no drop was counted. The agent cut the
outer datagram. An earlier fix had added a second segmenter for TCP in a UDP tunnel, and so mended one case of many.

A virtio header names no tunnel. It says only where the transport header starts.

| option | for | against |
|---|---|---|
| Parse each tunnel | exact | UDP tunnels use any port, so their kind is a guess |
| Turn the offloads off | no code | they belong to the guest's end of the device |
| **Take the IP header that ends where the transport starts, and whose length ends with the frame** | one segmenter, for any tunnel | misses a checksum between the two headers, except GRE's and UDP's |

The test builds 56 kinds of packet with `etherparse` (7 tunnels, 4 inner headers, TCP and UDP), and compares the pieces byte for byte.

## Two real kernels

That test only shows that the code agrees with its author, and the development kernel has no GRE, IPIP, Geneve or SCTP. So Debian's 6.1 and 6.12 were booted under QEMU,
with the agent's device reader as a wire between two veths. Each case sent 2 MB of TCP and ten segmented datagrams, over IPv4 and IPv6 where the tunnel carries them.
The tunnels were VXLAN, Geneve and gretap with and without checksums, GRE plain, with a key and checksum, and with sequence numbers, IPIP and SIT.

| | 6.12 | 6.1 |
|---|---|---|
| TCP, plain and in 11 tunnels | arrived | arrived |
| segmented UDP | arrived | **ten datagrams arrived as one;** in VXLAN or Geneve, none, and uncounted |
| SCTP | **stalled,** counted | the same |

The table test had passed with both failures. Before 6.2 a packet socket cannot express UDP segmentation, and the agent took any such frame for an old guest's UFO. A veth never
offers UFO, so there the frame is now dropped and counted. It cannot be delivered, since the segment size is lost. SCTP cannot be expressed either, but its chunks have lengths, so
it is now cut between them, and 2 MB arrived on both kernels.

In one of three runs on 6.12, one TCP connection was never accepted. The harness started its sender 0.2 s after its listener, under emulation. With 0.8 s all passed.
