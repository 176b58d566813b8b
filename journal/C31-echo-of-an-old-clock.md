# C31: a rebooted agent dropped a peer's packets for one round trip (partly open)

**How it showed.** Once the simulator restarted clocks at a reboot, 5% of its seeds lost a packet in an audit, as `too_old`. None gave a wrong answer.

**Cause.** For 15 minutes a peer echoes the clock that it last saw. A rebooted agent ignored echoes until it had sent that peer a timestamp, but the packets that cross that one still have the old echo.

**Fix.** No true round trip is longer than the time since the agent's first timestamp to that peer, so a longer one counts as no echo. The peer's first challenge
moves that time up to the session's beginning, since it has taken no earlier timestamp. Later ones must not ([C50](C50-late-first-reply.md)). Believing echoes only after a quick one was rejected: it would deliver late packets on a path that is full from the start.

Still open: a peer that takes the session but loses all its data for over 2 s, as when it is paused, or that loses the first answer, may send an old echo that could be true. One of about 22,000 ordinary seeds lost a packet to that.
`nor_is_one_from_a_peer_that_has_lost_every_packet_since` is expected to fail, and the simulator counts it.
The receiver alone cannot mend that. It sent a timestamp 5 s ago, and gets an echo that is 3 s old. In one history the peer took that timestamp, and the packet spent 3 s on the way. In the other the peer echoes the last boot's clock, which happens to fit.
The bytes are the same, and delivering the first would be a wrong answer, where dropping the second costs a retry. The peer could forget its echo when a challenge shows a younger table,
and the receiver could ignore echoes from before the answer. That was not built: the latter could deliver the late first packets of [C50](C50-late-first-reply.md) after each reboot.

**Test.** `a_packet_that_crosses_the_first_after_a_reboot_is_not_too_old` failed before. `so_is_one_that_comes_long_after_timestamps_which_the_peer_never_took` has the lost ones.
The simulator's audit no longer gives a second try.

**Cost.** Nine more bytes for each peer in `sessions.table`. A packet with an old echo has no known age, like the first between two agents.
