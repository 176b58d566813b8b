# B252: agents still raced starved relays whose replies came late

**How it showed.** With real agents and eight real relays, in an attack on [R50](R50-race-among-starved-relays.md). The relays ran for 8 ms in every 460, and took connections but served nothing.
Each agent made 45 handshakes in 40 s, where R50's tests count 10. So it did before R50's second fix. Those tests' relays all answered at once.

**Cause.** An agent held back only if its relay had said that it was starved within 60 ms of the latest probe. A starved relay seldom does.

**Fix.** From 3 s after the agent's last fresh batch, such a word stands until that relay has missed two probes. Until then the agent searches as before, since that may still keep the promise.

**Test.** `nor_do_those_whose_replies_come_late` failed before, with up to 717 handshakes in ten minutes. Now there are up to 212. The real agents made 16 in 40 s.

**Cost.** Once its changes are late, an agent gives each such relay 4 s, as it does one that answers at once. The first 3 s of each search still cost up to a handshake for each relay. No format changes.
