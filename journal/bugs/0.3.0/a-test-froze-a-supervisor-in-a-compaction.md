# A test froze a supervisor whose member was about to be full

**Found by** CI. `a_restore_waits_for_room_at_a_follower_too` waited in vain for the supervisors to raise their quotas.

**Cause.** The test writes 19 MB under a quota of 32, and freezes one supervisor. The compaction of those writes copies most pages, and took that member's file over its quota. Only a member's own supervisor rewrites its file,
so the store stayed full and the restore could not begin. The test lets that supervisor go on only once it has begun.

**Fix.** The test drops the history first, and waits until no member is full. So it starts from the store that it was written for. Its fault, its waits and its checks are unchanged.

| with 227 records, which make it likely | stuck |
|---|---|
| as it was | 7 of 14 runs |
| waiting only until no member is full, which was the first guess | 7 of 14 |
| dropping the history first | 0 of 16 |

**Left:** a store does stay full for as long as such a supervisor is frozen. Nothing is lost.
