# O21: a stolen host got back in for good if no API server could write for 10 s after a restore

**How it showed.** A wiped store was restored while the API servers reached the relays and not the store. The host that had been retired since the backup delivered 10 of 10 datagrams from then on, under "All is well".

**Cause.** A relay took a receipt that was not in the store after 5 s for forged. It then sent the backup's keys, which replaced the agents' receipts, and 5 s later it dropped its own copy. A thief's forged receipts used up those 5 s for everyone.

**Fix.** A relay opens receipts itself, with the escrow key that it has anyway. It drops a forged one at once. A genuine one is offered, and its agent keeps its config, until the store has it. A store that is short of space takes it too.

Two smaller holes went with it. A backup that is newer than a store which has gone back now brings its own keys and retired ids. And a retirement that comes back always counts as a new theft, also after another one.

**Test.** `an_agent_keeps_its_keys_until_a_restored_store_has_taken_them_back`, `a_backup_that_is_newer_than_a_store_which_went_back_brings_its_own_keys`, `a_store_that_is_short_of_space_takes_a_retirement_back`.

**Cost.** After a restore into a wiped store, an agent with newer keys gets no config until an API server of this release can write.
