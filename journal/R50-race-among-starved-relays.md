# R50: agents raced relays that were all starved (partly open)

**How it showed.** In the run of [register 6](register-6-overloaded-benchmarks.md), 4,000 agents opened 664,000 streams, about two a second each, and changes came over 76 s late.

**Cause.** An agent that found no relay well waited 4 s for its newest stream, and then opened one to every relay at once, again and again. Each cost a starved relay a handshake
and a first batch. The test's agent opened 93 streams in a minute, which is about that run's rate.

**Fix.** If its own relay says that it is starved, and no other is well, an agent opens one stream to a relay that answers, and gives that 4 s. The earlier streams stay open.
Relays that answer no probe are tried as before.

**Test.** `relays_that_are_all_starved_get_one_new_stream_at_a_time`. The storm itself was not seen again: with 600 hosts and relays that ran for moments only, changes were
4 s late at worst, before the fix too.

**Cost.** If all relays are starved and some of them serve nothing, each of those takes 4 s. That is open: see [R54](R54-hidden-by-starved-relays.md).
