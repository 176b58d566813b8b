# CC6. A full disk beside a dead member stopped the store for good

- **Found by:** an outside test of the operator's tools.
- **How it showed:** after room was made, that member said that its disk might be old, and only `force-start` ended that.
- **Cause:** once etcd had exited twice, the supervisor deleted its valid rollback guard, so as to be replaced.
- **Fix:** it does that only if the others have a majority and the disk has room for a replacement, or if every member reports and one waits for admission. Otherwise it starts etcd again each second.
- **Test:** `a_member_whose_etcd_keeps_exiting_beside_a_dead_one_comes_back_by_itself`, and the cases CC6 and CD7.
- **Cost:** none.
- **Rejected:** keeping the guard while it waits for admission. Members that have heard it give up do not expect its vote.
