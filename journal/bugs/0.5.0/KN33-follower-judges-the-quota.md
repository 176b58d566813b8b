# KN33. A member that had missed a restore filled the store

- **Found by** the project's own list of known bugs.
- **Seen:** every write got 503 for about 10 s when it came back. [DF3](../0.3.0/DF3-member-returns-without-room.md) has the first attempt.
- **Cause:** in stock etcd, any member that applies a write beyond its own quota raises the alarm for all.
- **Fix:** our build gives etcd four times the quota, and judges each write by the true one at the member that is asked for it.
- **Test:** the cases DF3a and DF3b, and `a_member_that_only_applies_writes_beyond_its_quota_stops_none`.
- **Cost:** etcd's own metric of its quota shows four times `--quota-mib`. If such a member later leads, the 10 s can still come once.
- **What the fix broke:** a follower's file could outgrow its quota with no alarm, or miss one that the others had ended within a second. It then stayed too large, and would have stopped writes on coming to lead. `a_restore_waits_for_room_at_a_follower_too` failed once for that. Its supervisor now rewrites such a file by itself, which `a_file_that_outgrows_its_quota_without_an_alarm_is_rewritten` checks.
