# K62. An old guest's first UFO datagram was lost behind a backlog

- **Found by** the fix of [D11](../D11-offloads.md), which left it open.
- **Cause:** a packet socket drops such a frame unless it is peeked at first, and only the first 8 frames after a pause were.
- **Fix:** every frame of a device that offers UFO is peeked at. Nothing tells a host beforehand whether its guest will use that.
- **Test:** `an_old_guests_first_ufo_datagram_arrives_behind_a_backlog`.
- **Cost:** under `--taps=link`, two system calls for each frame of a TAP, where a busy one had one for a whole batch. That may be 2 µs, or a fifth, for each small frame. The runs below overlap, so they do not prove it.

iperf3 ran for 5 s between two namespaces on two hosts, on veths, with a `dev` agent. A second agent took every device for one that offers UFO, and so peeked as it does at a TAP.
The two took turns on six shared cores, at a load average of 31 to 47.

| three runs each | in batches | peeking |
|---|---|---|
| 64-byte UDP: the sending agent's CPU for each delivered frame, in µs | 8.6, 8.5, 11.4 | 11.0, 7.3, 10.5 |
| the same: thousands delivered a second | 104, 99, 66 | 63, 118, 38 |
| TCP, in frames of about 60 kB: CPU for each, in µs | 81, 77, 85 | 80, 87, 81 |
| the same: Gbit/s | 6.6, 2.9, 2.2 | 3.4, 4.2, 1.8 |
