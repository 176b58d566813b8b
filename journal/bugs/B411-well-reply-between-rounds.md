# B411: a well relay's reply was lost among relays that reset every stream

**How it showed.** In the selector's model, in an attack on [B252](B252-starved-relays-answer-late.md). Seven starved relays reset every stream. The eighth recovered and answered in 100 ms. A change took 3.7 s (promise 1).

**Cause.** Each reset closed the round, so the reply came between rounds, and the next one forgot it.

**Fix.** An agent that has no stream, and knows of a starved relay, acts on a well relay's reply whenever it comes.

**Test.** `a_relay_that_recovers_among_starved_ones_that_reset_every_stream_is_found_in_time` failed before. Now it takes 1.1 s. It was not run with real processes.

**Cost.** Eight relays that reset every stream, flapped between starved and well, and answered in 300 ms got up to 30% more streams: 772 in 70 s. Nearer ones got 1,100 to 1,365, as before. No format changes.

**Attacked.** In the model only, beside a relay that says that it is well and resets every stream. The others reset, refused, were stale or served nothing, and the one that recovered was 100 or 300 ms away.
A change took 2.6 s at most, and up to 18 s without this fix and B410's.
