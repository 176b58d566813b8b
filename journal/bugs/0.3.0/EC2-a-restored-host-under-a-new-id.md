# EC2. A ledger lost track of a host that a restore gave a new id

- **Found by** an outside test of the operator's tools.
- **Seen:** a host joined after the backup, and `restore --fleet` enrolled it again. If it had lost power meanwhile, 0 of 20,000 bytes were billed, with no gap (a). If it had only missed a reading, it stayed in `silent_hosts` (b). A name that had once been retired got a false `lost` gap.
- **Cause:** a ledger knew a host by its id alone, and took any retirement of a name for that of its last host.
- **Fix:** readings and silences also have the name's count of retirements. A host with that name is the same one unless the count has risen, and only that rise is a retirement.
- **Weighed:** the name alone. A replacement's answer would then end the silence of the dead machine before it.
- **Test:** `a_crash_shows_under_a_new_id_unless_the_name_was_retired`, `an_answer_under_a_new_id_ends_a_silence_unless_the_name_was_retired`, and the cases EC2a and EC2b.
