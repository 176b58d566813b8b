# D11: two offloads were dropped (partly open)

**How it showed.** TCP in a guest's own VXLAN ran at 0.2 Mbit/s. UDP that an old guest left to its device to fragment (UFO) never arrived.

**Cause.** The first reads as a TCP offload on a UDP packet, which was refused as malformed. The second never reaches the agent: a packet socket cannot
express it in a virtio header, so the kernel drops it and returns `EINVAL`.

**Fix.** TCP in a UDP tunnel is cut by its inner header, over IPv4 or IPv6. Every TAP offers UFO, and only the hypervisor can decline it. But a peek fails in the same way, and drops
nothing. So the agent peeks at a device's frames, and reads such a one with the socket's virtio headers turned off. It then fills in the checksum and cuts fragments of 576 bytes.
Peeking only after a first `EINVAL` lost that datagram. A second socket without those headers was rejected: its filter cannot tell UFO from a new guest's UDP segmentation, so packets would come twice.

**Test.** `tcp_in_a_guests_tunnel_is_cut_by_its_inner_header`, `a_datagram_that_an_old_guest_leaves_to_its_device_to_fragment_arrives`.

**Cost.** Under `--taps=link`, the first 8 frames of each batch take two system calls each, as do all of a device that has used UFO (not measured). A device's very first such datagram
is dropped as malformed if it waits behind more frames than that (`so_does_its_first_one_behind_a_backlog`, expected to fail). Each write to a device takes a shared lock.
