# B252: agents still raced starved relays whose replies came late

**How it showed.** With real agents and eight real relays, in an attack on [R50](R50-race-among-starved-relays.md). The relays ran for 8 ms in every 460, and took connections but served nothing.
Each agent made 45 handshakes in 40 s, where R50's tests count 10. So it did before R50's second fix. Those tests' relays all answered at once.

**Cause.** An agent held back only if its relay had said that it was starved within 60 ms of the latest probe. A starved relay seldom does.

**Fix.** From 3 s after the agent's last fresh batch, such a word stands until that relay has missed two probes. Until then the agent searches as before, since that may still keep the promise.

**Test.** `nor_do_those_whose_replies_come_late` failed before, with up to 717 handshakes in ten minutes. Now there are up to 212. The real agents made 16 in 40 s.

**Cost.** Once its changes are late, an agent gives each such relay 4 s, as it does one that answers at once. The first 3 s of each search still cost up to a handshake for each relay. No format changes.

**Attacked.** In the selector's model, with and without this fix: 3 and 8 starved relays that are cut off, hang or reset, with replies after 10 to 300 ms, and one that works or recovers.
The fix made a change late only where a hung relay recovers, but the stream that it had taken stays dead. Then a well one took up to 5 s instead of 2.3, and a starved one up to 33 s instead of 9.
[B410](B410-well-again-with-a-dead-stream.md) mends the well one, unless it is 300 ms away. The rest is open under R50, and `so_does_one_that_is_still_starved_or_far_away` is expected to fail.
Two faults were older: [B361](B361-late-reply-never-had-its-turn.md) and [B411](B411-well-reply-between-rounds.md).

**Why the fix stays.** The storm was worse. It needs only starved relays, feeds itself, and made a whole fleet's changes over 76 s late. This case also needs all relays to hang, and one to recover with its stream dead.
It was late before too: 9 s, or 30 s where replies come at once. Such a relay answers as it did while it hung, so only more handshakes would find it sooner.
