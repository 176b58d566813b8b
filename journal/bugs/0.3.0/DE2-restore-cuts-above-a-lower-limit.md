# DE2. A restore cut the connections above a lowered limit

- **Found by** an outside test of [the fix to a limit after a lost store](CF2-uncounted-flows-come-back.md#after-a-lost-store), which caused it.
- **Seen:** 12 connections were open when their limit was lowered to 4. After a restore that changed nothing, 4 or 6 went on.
- **Cause:** A host took any write that it had missed, or an answer of 0.3.0, for a missed absence. It also doubted a silent host's late flows that had been idle since the restore (DE2c).
- **Fix:** Another member must say that it has counted without this one. The rule for late flows is gone.
- **Test:** `a_restore_of_a_lower_limit_cuts_no_connection`, and the case DE2.
