# S22: in a store that is half full, probation could last for ever

**How it showed.** By reading; it was not played at full size. Such a store is compacted every 10 s or more often, also when idle.
A member whose hash took longer than that always asked the others for a revision that was gone, so it never served after a reboot.

**Cause.** The fix of [S13](S13-damaged-database.md) asked the others only when it had its own hash.

**Fix.** All members are asked at once.

**Test.** `no_member_is_asked_only_after_another_has_finished_hashing`.

**Cost.** All members hash at the same time, and hold up writes together.
