# A host began claims without end

- **Found by** the simulator's fixed seeds, which hung at 9cf9b26e.
- **Seen:** A host retried a held datagram for ever, within one call.
- **Cause:** All answers to its claim came from that host. The claim ended at once and left no attempt, and the retry began another. Why it ended so was not traced. Two local members may withdraw each other's claims.
- **Fix:** A claim begins at most 8 times in one millisecond. The datagram then waits, or is dropped.
- **Test:** `seeds_of_the_other_kinds_give_no_wrong_answer`. It needs one of its own, since any change draws other runs.
