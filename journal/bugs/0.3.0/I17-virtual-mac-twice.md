# I17. A frame for a virtual MAC reached master and backup

- **Found by** an outside test of isolation.
- **Seen:** 50 of 50 reached both, on one host.
- **Cause:** Each port with that MAC in a pair took it.
- **Fix:** The wire's frames are switched as the tunnel's are.
- **Test:** `provider::a_frame_from_the_wire_for_a_virtual_mac_reaches_only_its_holder`.
- **Cost:** none that was measured.
