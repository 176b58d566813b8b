# DF1. A restore was refused beside a member that was cut off

- **Found by:** an outside test of the fix for [CC8b](CC8b-restore-fills-a-follower.md).
- **How it showed:** one member had lost the other two, but the operator still reached it. The restore of a store that was 60% full failed with "no room for a second epoch".
- **Cause:** that fix waited for the quota of every member that answered. One without a leader never reads the request for room.
- **Fix:** only members that have a leader count.
- **Test:** the case DF1.
- **Cost:** that member [raises the alarm](DF3-member-returns-without-room.md) when it is back.
