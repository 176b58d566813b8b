# I18. A reflected broadcast from a pair's MAC arrived twice

- **Found by** an outside test of isolation.
- **Seen:** Each of 50 reached a neighbour twice, and its sender once.
- **Cause:** Only ports' own MACs were known as the host's.
- **Fix:** The host remembers a digest of such broadcasts for 2 s.
- **Test:** `provider::a_broadcast_that_the_switch_reflects_arrives_once_whatever_its_mac`.
- **Cost:** one hash for each broadcast from a wire.
- **Tried or rejected:** Remembering source MACs: two VRRP masters share one, and would never hear each other.
