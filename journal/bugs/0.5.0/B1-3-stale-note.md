# B1-3. A stale note raised the alert of lost writes

- **Found by** an outside test of the fix for [LD3](LD3-interim-copy-lacks-a-write.md).
- **Seen:** a member was given up, and came back while one holder of that note was off. After the next power cut it kept a copy and raised the alert, although nothing was lost.
- **Cause:** only a running member dropped its note.
- **Fix:** a member remembers the last note that it has come back from, and ignores that one. Running members share the notes, so that it meets one in any majority.
- **Test:** `a_note_that_a_member_has_come_back_from_counts_no_more_and_hides_no_later_one`.
