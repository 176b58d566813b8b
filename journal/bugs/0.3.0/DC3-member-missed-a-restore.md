# DC3. A member that had missed a restore made the store full

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a member was down while a store that was 55% full was restored. When it started, moves got 503 for up to 12 s, and a later restore ran out of space.
- **Cause:** it had not raised its quota, caught up beyond that, and raised the alarm for all. The later restore [looked only at the leader's quota](CC8b-restore-fills-a-follower.md).
- **Fix:** before a supervisor starts etcd, it asks another member for the size of its file, and leaves room above that too.
- **Test:** the cases DC3a and DC3b.
- **Cost:** a start waits for up to 0.5 s if no other member answers or refuses.
