# CA7. A large pool with a limit opened nothing for a minute

- **Found by** an outside test of the fixes to limits.
- **Seen:** With 1,000 members, no connection opened 3 s after their creation, or after an edit of the listener.
- **Cause:** Each member's first count asks all others, and those used up the tenant's questions. Each edit repeated them.
- **Fix:** They have an allowance of their own, and an edit repeats none.
- **Test:** `the_first_counts_of_a_large_pool_hold_up_no_connection`, and the case CA7.
