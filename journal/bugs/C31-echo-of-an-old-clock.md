# C31: a rebooted agent dropped a peer's packets for one round trip (partly open)

**How it showed.** Once the simulator restarted clocks at a reboot, 5% of its seeds lost a packet in an audit, as `too_old`. None gave a wrong answer.

**Cause.** For 15 minutes a peer echoes the clock that it last saw. A rebooted agent ignored echoes until it had sent that peer a timestamp, but the packets that cross that one still have the old echo.

**Fix.** No true round trip is longer than the time since the agent's first timestamp to that peer, so a longer one counts as no echo. The peer's first challenge
moves that time up to the session's beginning, since it has taken no earlier timestamp. Later ones must not ([C50](C50-late-first-reply.md)). Believing echoes only after a quick one was rejected: it would deliver late packets on a path that is full from the start.

That left a peer which had lost all the rebooted agent's data, but not its handshake. It was about a quarter of the simulator's lost connections. So an agent now forgets a peer's timestamp
once that peer answers a challenge from a table that may be younger.

Still open: a peer that has had no such answer either, for over 2 s, may send an old echo that could be true.
`nor_is_one_from_a_peer_that_has_lost_every_packet_since` is expected to fail, and the simulator counts it.
The receiver alone cannot mend that. It sent a timestamp 5 s ago, and gets an echo that is 3 s old. In one history the peer took that timestamp, and the packet spent 3 s on the way. In the other the peer echoes the last boot's clock, which happens to fit.
The bytes are the same, and delivering the first would be a wrong answer, where dropping the second costs a retry.
The receiver could ignore echoes from before the answer, but could then deliver the late first packets of [C50](C50-late-first-reply.md) after each reboot.

**Test.** `a_packet_that_crosses_the_first_after_a_reboot_is_not_too_old` failed before. `so_is_one_that_comes_long_after_timestamps_which_the_peer_never_took` has the lost ones.
`a_handshake_ends_the_echo_of_a_clock_from_before_a_reboot_and_of_no_other` failed without the forgetting. The simulator's audit no longer gives a second try.

**Cost.** Nine more bytes for each peer in `sessions.table`. A packet with an old echo has no known age, like the first between two agents. So has one to a peer that has sent no data since its table's first second.
