# DF7. The sound member of a dispute lost its database when it lagged (partly open)

- **Found by:** an outside test of the fix for [K25](K25-copied-damage.md).
- **How it showed:** in a dispute, the sound member was down for 6,000 writes. Raft then sent it the leader's database, and no file had the lost record any more.
- **Cause:** only a member that gave way kept its database.
- **Fix:** a dispute is noted on the disk. Such a database is kept as `db.replaced`, also when etcd takes another.
- **Test:** the case DF7. A shorter test of the store never got its second copy, probably since a leader keeps its whole log for 30 s after it has sent one.
- **Left:** the store then goes on without that record, and only that member's log says that a file was kept. To refuse the leader's database would leave the member behind for good, which was not tried.
