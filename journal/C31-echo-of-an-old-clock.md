# C31: a rebooted agent drops a peer's packets for one round trip (open)

**How it showed.** Once the simulator restarted clocks at a reboot, 5% of its seeds lost a packet in an audit, as `too_old`. None gave a wrong answer.

**Cause.** For 15 minutes a peer echoes the clock that it last saw. A rebooted agent ignores echoes until it has sent that peer a timestamp, but the packets that cross that one still have the old echo.

**Fix.** None. Such a packet looks like one that has been on the network for seconds. Believing echoes only after a plausible one would deliver those on a path that is full from the start, and
a drop is the lesser harm. Holding the packet until a later one shows the peer's clock would tell the two apart, and is not built.

**Test.** `a_packet_that_crosses_the_first_after_a_reboot_is_not_too_old` is expected to fail. The simulator's audit gives a second try, but only just after such an agent has counted `too_old`.

**Cost.** None.
