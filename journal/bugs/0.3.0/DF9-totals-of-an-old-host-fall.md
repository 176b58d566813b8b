# DF9. A deleted listener still lowers the totals of a host of 0.3.0 (open)

- **Found by** an outside test of the fix for [CD4](CD4-deleted-listener-lowered-the-totals.md).
- **Seen:** while a member's host ran 0.3.0, a load balancer's 60 connections became 30.
- **Cause:** such a host names no meters, so its sum is shown and never saved.
- **Why it is open:** no fix was attempted. It ends with that host's upgrade.
- **Test:** the case DF9, which is expected to fail.
