# X8: after an upgrade, a displaced peer's replay was accepted

**How it showed.** The fix of T1 probes the table of peers differently, but kept the file. A peer that had been displaced was not found, and got an empty window.

**Cause.** That, and [T3](T3-replay-after-reboot.md): an empty window took anything.

**Fix.** An empty window now takes nothing, so the old table is not read at all. The new one is `sessions.table`. An agent that finds a
`peers.table` empties its own, since release 0.1.0 has run meanwhile and taken packets that it does not show.

**Test.** `a_sender_of_an_older_release_is_heard_once_it_has_skipped_ahead`, `what_an_older_release_took_is_refused_after_its_upgrade`,
`sessions_are_forgotten_when_an_older_release_has_run`.

**Cost.** As for T3.
