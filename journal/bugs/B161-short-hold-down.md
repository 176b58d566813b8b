# B161: with a hold-down under 5 s, a gateway could miss an epoch without counting as away

**How it showed.** By reading the fix of [B100](B100-gateway-away-for-an-epoch.md), and then in a unit test.

**Cause.** An absence had to last as long as a cut must for a fence, which is at least 5 s. It also began only when the others' last reports had expired, and did not count before the config was stale.

**Fix.** One hold-down is enough, however short. It runs from when the oldest of those reports was asked for.

**Test.** `an_absence_of_one_hold_down_counts_however_short_that_is` failed before.

**Cost.** None with the default of 20 minutes. With a hold-down under 5 s, shorter absences have B100's cost.
A pause of under 1.2 s is still not noticed if a batch has waited through it. The store would have to be wiped and restored twice in that time.

**Attacked.** Each of its three parts makes the test fail when it is undone. Nothing was found. No processes were run with a hold-down under 5 s.
