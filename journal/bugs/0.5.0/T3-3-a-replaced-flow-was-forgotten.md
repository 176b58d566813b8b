# T3-3. A restart or a move forgot that a caller's flow had been replaced

- **Found by:** an outside test of full flow tables.
- **How it showed:** two forwarded ports led to one socket. A full table replaced the flows of callers of the second. After a restart or a move, the socket's answers left from the first.
- **Cause:** a host drops such an answer for as long as a replaced flow would have lived. That time followed from the flows only at a VM's own quotas. For a full table it was kept in memory alone.
- **Fix:** the time is written to the port's spare word in the rollback guard, before the flow is removed. Each chunk of a move carries it.
- **Test:** `a_restart_or_a_move_does_not_forget_that_a_full_table_has_replaced_a_callers_flow`.
- **Cost:** one new optional field in a chunk. Earlier releases ignore it and the word, so a move from or to one still has the bug.
