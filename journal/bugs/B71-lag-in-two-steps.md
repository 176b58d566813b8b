# B71: a gateway that caught up in two steps counted as behind for only one

**How it showed.** In an attack on [N70](N70-ports-that-a-lagging-gateway-still-serves.md). One gateway stalled for 100 s, took a step, and stalled for 100 s more before it had a release.
After a restore the other gave those ports to another VM before they had rested. Whole addresses use the same measure.

**Cause.** The lag was counted afresh when the slowest gateway reached a mark, although it still lacked what came just after that.

**Fix.** If it was slow to reach one mark and is not level then, the lag until the next counts from the first.

**Test.** `a_gateway_that_catches_up_in_two_steps_was_behind_for_both` failed before.

**Cost.** Beside a gateway that stays behind, releases are remembered for up to twice its lag.

**Attacked.** In a unit test with 300 random ways of catching up, against a record of when the other gateway had each change. That showed [B202](B202-lag-counted-short.md).
