# DF9. A deleted listener lowered the totals of a host of 0.3.0

- **Found by** an outside test of the fix for [CD4](CD4-deleted-listener-lowered-the-totals.md).
- **Seen:** while a member's host ran 0.3.0, a load balancer's 60 connections became 30.
- **Cause:** such a host names no meters, so its sum was shown and never saved.
- **Fix:** it is asked about each listener apart, and that is saved as its unnamed meter. An upgrade or a rollback keeps a meter's counts, so that one and the host's named one are the same, unless a count has fallen. This replaces the subtraction of [CD3](CD3-totals-doubled-in-a-rollback.md).
- **Test:** `a_meter_counts_once_whether_or_not_its_host_names_it`, and the cases DF9 and CD3.
- **Cost:** one more question for each listener, to each host of 0.3.0 that has counted for that load balancer.
- **Left:** if such a host reboots and passes all its saved counts before anybody asks, those look like a part of the new ones. The totals are then too low, but do not fall.
