# N4: two restores got the same epoch, and hosts kept erased rules

**How it showed.** After a high `--epoch`, one backup was restored twice, the second time into a wiped store. An erased rule admitted traffic, under "All is well".

**Cause.** Once epochs were ahead of the clock, the next was the backup's plus one.

**Fix.** The store and its backups keep how far epochs lead the clock, so minutes count on from there. A backup that is ahead without that note needs `--epoch` for a wiped store. And each life of the store has a random mark in the fleet's keyring: an agent with another mark in the same epoch is refused and named, which closes the store as in [S16](S16-reads-from-a-lost-history.md). Having it take everything afresh would not do, because gateways begin their rests when the epoch changes.

**Test.** `a_second_restore_into_a_wiped_store_takes_a_higher_epoch`, `an_agent_of_another_life_of_the_store_is_refused_and_named_although_its_numbers_fit`.

**Cost.** A restore after a high `--epoch` waits for its minute too. New optional fields; a 0.1.0 agent or relay does not compare marks.
