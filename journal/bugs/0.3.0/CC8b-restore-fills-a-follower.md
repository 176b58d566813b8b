# CC8b. A restore over a store that was 60% full ran out of space

- **Found by:** one run of a restore, which was not repeated then. A supervisor that is paused for 10 s gives the same error each time.
- **How it showed:** the restore failed with "the store is out of space", and the store refused writes meanwhile.
- **Cause:** each supervisor raises its own member's quota, and the restore looked only at the leader's. Any member that finds its quota exceeded raises the alarm for all.
- **Fix:** it goes by the least quota, also of a member that has fallen silent since it began.
- **Test:** `a_restore_waits_for_room_at_a_follower_too`.
- **Cost:** a member that dies just then delays the restore by 30 s.
