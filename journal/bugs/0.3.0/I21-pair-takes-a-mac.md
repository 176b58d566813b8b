# I21. A pair took another bound port's MAC

- **Found by** an outside test of isolation.
- **Seen:** 30 of 30 datagrams by way of a firewall reached an older port.
- **Cause:** Pairs came before a MAC's own port.
- **Fix:** `owner_of_mac` has the order of addresses. Such a pair gets only the frames for its own address.
- **Test:** `projects::a_pair_with_a_bound_ports_mac_gets_only_the_frames_for_its_own_address`.
- **Cost:** none that was measured.
