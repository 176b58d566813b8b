# B410: a hung relay that was well again got no new stream for 4 s

**How it showed.** In the selector's model, in an attack on [B252](B252-starved-relays-answer-late.md). All relays were starved and hung. One recovered, but the stream that it had taken stayed dead. A change took 5 s (promise 1).

**Cause.** The agent waited out that stream's 4 s, although the relay now said that it was well.

**Fix.** Once the agent's changes are late, a relay that turns from starved to well may be tried again at once. That counts once for each relay until a fresh batch comes.

**Test.** `a_hung_relay_that_is_well_again_gets_a_new_stream_in_time` failed before. The model's slow relays now take TCP connections if they hang, which no earlier test had. It was not run with real processes.

**Cost.** Up to one more handshake for each relay in a search. Eight hung relays that flapped between starved and well got up to 138 streams in 70 s, and 137 before. No format changes.

**What remains.** Among three, one that is 300 ms away takes 3.7 s, and took 2.6 s before B252. One that is still starved waits for its turn. Both are open under [R50](R50-race-among-starved-relays.md).

**Attacked.** In the model only, with and without the fix. Forty new seeds each of three and eight hung relays took 2.9 s at most. Relays that work, flap and are 0.5 to 6 s away were no later and got no more streams.
Relays that flap while they hang are found late, and later than before: [B430](B430-well-too-soon.md).
