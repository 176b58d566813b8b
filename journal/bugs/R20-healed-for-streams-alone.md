# R20: after a partition, an agent could take 32 s to reconnect

**How it showed.** TCP to the relays worked again, but UDP stayed cut. The agent waited out its back-off. Also, a relay that had just refused was left alone for up to 2.6 s, even if it was then the only one that worked.

**Cause.** The fix of [R5](R5-slow-path.md) opens streams ever more seldom, so that handshakes do not swamp a slow relay.

**Fix.** A stream that has no TCP connection after 1.5 s costs its relay nothing, so another follows it then. The oldest is kept, as before. A refusal delays the next try by 1.7 s at most.

**Test.** `a_partition_that_heals_for_streams_alone_is_over_in_time`, `a_relay_that_has_refused_is_found_in_time_once_it_alone_works`.

**Cost.** An agent that is cut off sends each relay a SYN or two a second. A retired one knocks every 1.7 s.
