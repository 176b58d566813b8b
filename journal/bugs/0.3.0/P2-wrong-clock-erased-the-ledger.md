# P2: a wrong time of day erased the ledger

**Found by** an outside check of every promise.

**How it showed.** After 8 s with its clock two years ahead, an API server had lost this month's bill and its log of addresses.

**Cause.** Both files deleted by the time of day, at once.

**Fix.** Each file keeps a *sure* time, which follows the time of day but never backwards and no faster than the uptime (`ledger/clock.rs`). Only that decides what has expired.
Once the clock is right again, traffic that was filed in the future counts for the present, and holders that were dated there count as found after a gap.

**Test.** `a_wrong_time_of_day_loses_no_byte`, `a_wrong_time_of_day_erases_no_holder_and_leaves_only_a_gap`, and the case P2.

**Cost.** Records are kept longer by the time for which the server has been down. Letting the sure time catch up was rejected: a wrong clock would then delete something.

## A slow clock

What was read under one stayed filed in the past. By reading, a meter that began meanwhile also counted as older than the ledger, and one that had last counted then was forgotten and billed again.
Now the ledger notes what it files in hours that had ended, and moves that to the present once the clock jumps forward by as much as it went back (`usage/setback.rs`). Ages go by the sure time.
The tests are `a_wrong_time_of_day_loses_no_byte` and `a_meter_that_begins_and_rests_under_a_slow_clock_counts_once`.

A clock that stays slow until it has passed its old time is believed, because [one that was fast and is set right](H1-fast-first-clock-was-never-corrected.md) reads the same. Those bytes are kept, under earlier hours.
