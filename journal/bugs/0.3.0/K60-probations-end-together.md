# K60. Two members that came back together cost the majority twice

- **Found by:** the promise checker, in `two_dead_members`.
- **How it showed:** writes resumed, and then stopped for another second.
- **Cause:** the end of probation restarts etcd, and both ended it at once.
- **Fix:** beside a member that serves, they take turns, if that keeps a majority. None waits over 5 s.
- **Test:** the case K60.
- **Cost:** the second member takes clients a moment later.

The late traffic in three other episodes has the same number, and was not traced. `gateways_lose_links`, `nat_at_boot` and `rollbacks` were each played once more at 901dd1c9, with seed 1 and a load of about 100. None was late.
Nor was any of twelve more runs under a load of 60 to 105: seeds 1 and 2 on a development build, and 3 and 4 on the release programs of 3c00339c. An attempt to provoke it, with all three on one core, had not ended after 200 s, and gave no result.

**It still shows now and then.** At a81af016, under a load of about 80, the case lost the majority again in one of eight rounds. That is not traced.
