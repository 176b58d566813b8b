# K62. An old guest's first UFO datagram was lost behind a backlog

- **Found by** the fix of [D11](../D11-offloads.md), which left it open.
- **Cause:** a packet socket drops such a frame unless it is peeked at first, and only the first 8 frames after a pause were.
- **Fix:** every frame of a device that offers UFO is peeked at. Nothing tells a host beforehand whether its guest will use that.
- **Test:** `an_old_guests_first_ufo_datagram_arrives_behind_a_backlog`.
- **Cost:** under `--taps=link`, two system calls for each frame of a TAP, where a busy one had one for a whole batch. It was not measured, and will lower a VM's rate of small packets.
