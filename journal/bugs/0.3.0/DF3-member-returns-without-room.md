# DF3. A member that was cut off during a restore makes the store full (open)

- **Found by:** an outside test of the fix for [DC3](DC3-member-missed-a-restore.md).
- **How it shows:** see [the known issue](../../../docs/known-issues.md#a-member-that-missed-a-restore-fills-the-store).
- **Cause:** that fix asks the others only as etcd starts. An etcd that runs on catches up beyond its quota, and raises the alarm for all.
- **Fix:** none was attempted. To ask again later would race with the catching up. Only the leader should judge the quota, and etcd has no setting for that.
- **Test:** the cases DF3a and DF3b are expected to fail.
