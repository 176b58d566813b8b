# EA4: a stale member streamed to the outside from a network that was down

**Found by** an outside test of the core.

**How it showed.** A member's host heard no relay, and the VIP's network was set down. The gateway had that change, and went on sending out the member's packets.

**Cause.** For a stale host's replies, a gateway checked the listener, the member and its rules, but no network or router.

**Fix.** It also checks the member's network, and the router's way from the floating IP to the VIP. The way to an IPv6 VIP was already checked for each packet.

**Tests.** `a_stale_member_sends_the_outside_nothing_once_its_network_or_the_way_to_its_vip_is_down`, and the case EA4.
