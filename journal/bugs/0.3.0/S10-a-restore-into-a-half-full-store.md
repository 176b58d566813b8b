# S10. A restore into a half-full store filled it

- **Found by:** an outside test of the operator's tools.
- **How it showed:** the restore failed, and moves got 503 for 13 s.
- **Cause:** its estimate left out etcd's partly empty pages, and could reach the whole quota.
- **Fix:** it allows half as much again, and a twentieth of the quota. If that does not fit, it sets a bit in its claim, and the supervisors raise their quotas as for [S2](S2-no-room-for-an-epoch.md).
- **Test:** the case S10.
- **Cost:** each etcd then restarts once, all at the same time. Every supervisor reads the claim four times a second.
