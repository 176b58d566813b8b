# B252: agents still raced starved relays whose replies came late

**How it showed.** With real agents and eight real relays, in an attack on [R50](R50-race-among-starved-relays.md). The relays ran for 8 ms in every 460, and took connections but served nothing.
Each agent made 45 handshakes in 40 s, where R50's tests count 10. So it did before R50's second fix. Those tests' relays all answered at once.

**Cause.** An agent held back only if its relay had said that it was starved within 60 ms of the latest probe. A starved relay seldom does.

**Fix.** From 3 s after the agent's last fresh batch, such a word stands until that relay has missed two probes. Until then the agent searches as before, since that may still keep the promise.

**Test.** `nor_do_those_whose_replies_come_late` failed before, with up to 717 handshakes in ten minutes. Now there are up to 212. The real agents made 16 in 40 s.

**Cost.** Once its changes are late, an agent gives each such relay 4 s, as it does one that answers at once. The first 3 s of each search still cost up to a handshake for each relay. No format changes.

**Attacked.** In the selector's model, with and without this fix: 3 and 8 starved relays that are cut off, hang or reset, with replies after 10 to 300 ms, and one that works or recovers.
The fix made a change late only where a hung relay recovers, but the stream that it had taken stays dead. Then a well one took up to 5 s instead of 2.3, and a starved one up to 33 s instead of 9.
That is open, under R50. Two faults were older. One is [B361](B361-late-reply-never-had-its-turn.md). The other is open: among seven starved relays that reset every stream, one that recovers and answers in 100 ms took 3.7 s.
`a_relay_that_recovers_among_starved_ones_that_reset_every_stream_is_found_in_time` shows it. No fix was tried.
