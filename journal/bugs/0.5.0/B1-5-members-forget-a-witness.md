# B1-5. Members forgot a witness in a second power cut

- **Found by** an outside test of the fix for [LD3](LD3-interim-copy-lacks-a-write.md).
- **Seen:** they had refused an empty replacement. After another cut the agents booted late, and the store went on without their writes.
- **Cause:** testimony was kept only in memory.
- **Fix:** a member that finds a witness ahead saves what it has heard, until it next serves.
- **Test:** `what_a_reader_has_seen_before_its_restart_forbids_the_word_even_after_it_has_gone`.
