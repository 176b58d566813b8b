# CA14. A count that never ended held half of a limit

- **Found by** an outside test of limits, and by the simulator once it audited listeners that have one.
- **Seen:** After all faults, a listener with a limit of 12 opened only 6.
- **Cause:** Only waiting packets repeated a count's questions. One that a connection with room had begun stayed open after a lost message, and so did its claim.
- **Fix:** The timer drives every count to its end.
- **Test:** `a_count_that_no_connection_awaits_ends_although_its_question_is_lost`, and the case CA14.
