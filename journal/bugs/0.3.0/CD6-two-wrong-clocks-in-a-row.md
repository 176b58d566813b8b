# CD6. Two wrong times of day in a row left traffic in the wrong hours

- **Found by** an outside test of [the fix for CB2](CB2-a-slow-clock-moved-a-bill.md).
- **Seen:** a clock was 2 hours slow, then 1, and then right. Or it was an hour fast, then an hour slow, and then right. What was read meanwhile stayed in those hours.
- **Cause:** a clock counted as having been slow only if one jump made up for all of it. And a jump back over its own jump forward was taken for one slow clock, which was never made up for.
- **Fix:** its jumps are added up. A setback notes how much of it had been jumped over, and only the rest must be made up for. What a jump has beyond that counts as a jump of its own.
- **Test:** the cases CD6a and CD6b, and `any_three_wrong_clocks_in_a_row_leave_all_traffic_in_the_present_hour`. Of its 250 histories, 132 failed before.
- **Wrong guess:** that this needs a stack of setbacks. Ending the one setback and beginning another from the same time does it.

## A clock that is fast for long

One that was 3 hours fast for 4 hours does not return into the time that it had jumped over, and left traffic in hours that had yet to come.
It now also counts as having been fast if it goes back by as much as its last jump of that order, within a tenth. The test is `a_clock_that_was_fast_for_longer_than_its_offset_leaves_no_traffic_in_the_future`.

An outage looks like such a jump. So a clock that is slow by just that much moves the latest traffic into its own hour, until it is set right. [One that is slow for long](CD15-clock-that-is-slow-for-long.md) is open.
