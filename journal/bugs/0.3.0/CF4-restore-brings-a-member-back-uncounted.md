# CF4. A restore brought a member back uncounted

- **Found by** an outside test of [CA9's fix](CA9-member-comes-back-uncounted.md).
- **Seen:** A member was set down while its agent was away, and a restore set it up again. Then 8 connections worked under a limit of 4.
- **Cause:** The restore brought the old `serves_since` back, so the member's host saw no absence.
- **Fix:** It dates each member that the live store has away. [After a lost store](CF2-uncounted-flows-come-back.md#after-a-lost-store), the hosts find that out.
- **Test:** `a_restore_dates_the_return_of_a_member_only_if_that_was_away`, and the case CF4.
