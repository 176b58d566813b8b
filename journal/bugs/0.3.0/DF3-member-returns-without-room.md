# DF3. A member that was cut off during a restore makes the store full (open)

- **Found by:** an outside test of the fix for [DC3](DC3-member-missed-a-restore.md).
- **How it shows:** see the known issue.
- **Cause:** that fix asks the others only as etcd starts. An etcd that runs on catches up beyond its quota, and raises the alarm for all.
- **Attempt:** in f1fef461, a member whose file is over 40% of its quota triples that if it hears no other, at its start or after 2 s without a leader. DF3a and DF3b then held: none of 290 moves was refused, against 28 of 148.
- **Why it was undone:** by reading, and not by a failed test. A member cannot tell that it is cut off from an outage of the other two, so the last running etcd would restart in that outage. And after all three start together, none would keep `--quota-mib`. Both are commoner than this wait of 10 s.
- **Also weighed:** only the leader should judge the quota, and etcd has no setting for that.
- **Test:** the cases DF3a and DF3b are expected to fail.
