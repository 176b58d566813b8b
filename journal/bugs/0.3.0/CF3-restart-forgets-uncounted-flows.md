# CF3. A restart forgot that late flows were uncounted

- **Found by** an outside test of [BC4's fix](BC4-a-limit-counts-wrongly-after-a-move.md).
- **Seen:** A member moved from a silent host, and its room was given up. Its new host's agent restarted before the late flows came. Then 8 connections worked under a limit of 4.
- **Cause:** The mark that those flows must wait for room was not saved.
- **Fix:** It is in the port's record.
- **Test:** `connections_that_nobody_has_kept_room_for_come_back_only_within_the_limit`, and the case CF3.
