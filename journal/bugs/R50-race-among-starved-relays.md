# R50: agents raced relays that were all starved (partly open)

**How it showed.** In the run of [register 6](register-6-overloaded-benchmarks.md), 4,000 agents opened 664,000 streams, about two a second each, and changes came over 76 s late.

**Cause.** An agent that found no relay well waited 4 s for its newest stream, and then opened one to every relay at once, again and again. Each cost a starved relay a handshake
and a first batch. The test's agent opened 93 streams in a minute, which is about that run's rate.

**Fix.** If its own relay says that it is starved, and no other is well, an agent opens one stream to a relay that answers, and gives that 4 s. The earlier streams stay open.
Relays that answer no probe are tried as before.

**Test.** `relays_that_are_all_starved_get_one_new_stream_at_a_time`. The storm itself was not seen again: with 600 hosts and relays that ran for moments only, changes were
4 s late at worst, before the fix too.

**Then** each starved relay that served nothing took 4 s, and [R54](R54-hidden-by-starved-relays.md) left two more cases. They took 28, 9 and over 70 s.

**Second fix.** A starved relay's kernel still takes a TCP connection at once. So from 1.7 s after its last fresh batch, an agent dials one starved relay every 100 ms, and stops as soon as one has connected.
It does so beside relays that only look well, too. It also says hello on its standby streams to starved relays, which costs no handshake, and dials again every 1.5 s where it has no connection.
A well relay's reply counts however late it comes, and the first wait for a starved relay is short if not all have been asked yet.

**Tests.** These failed before: `a_starved_relay_that_alone_serves_is_found_in_time`, `so_is_a_well_one_whose_replies_take_400_ms`, `so_is_a_slow_starved_one_beside_seven_that_reset_every_stream`,
`a_standby_stream_that_only_looks_connected_does_not_end_the_search`, `among_three_starved_relays_one_that_hangs_hides_no_other`, `one_working_relay_is_found_in_time_under_mixed_faults_while_most_are_starved`.
All drive the selector alone.

**Cost.** A full backlog takes connections late, so an agent earns only one further stream in 8 s, and saves up one for each relay. Eight relays that serve nothing get 148 handshakes from it in ten minutes, as before,
and up to 230 behind full backlogs: `starved_relays_whose_backlogs_are_full_get_no_storm_either`. The storm had 930. An agent with standby streams asks starved relays for two first batches and one handshake some seconds sooner. No format changes.

**Still open.** A starved relay that takes the connection and then hangs costs 4 s, if no standby stream leads to one that works. It looks like one that is working off a crowd.
Trying all once a minute would mend that, but would give each relay the whole fleet's handshakes just when it is starved. `nor_do_starved_relays_that_take_connections_and_hang_among_eight` is expected to fail.
An agent that has spent its savings goes back to one relay in 4 s.

**Attacked.** With ten real agents and three or eight real relays, which ran for 8 ms in every 90 to 460 and said that they were starved. All but one were killed or paused, or dropped, reset or hung their streams.
The slowest change took 2.7 s, and the agents' sockets came back to their usual number after each fault. With none that served there was still a storm: [B252](B252-starved-relays-answer-late.md).
A well relay on a slow path was not tried, nor was a large fleet. Each part of the second fix has a test that fails without it, except the late reply of a well relay: the other parts pass those tests alone.
