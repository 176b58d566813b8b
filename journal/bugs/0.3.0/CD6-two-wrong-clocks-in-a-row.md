# CD6. Two wrong times of day in a row left traffic in the wrong hours (partly open)

- **Found by** an outside test of [the fix for CB2](CB2-a-slow-clock-moved-a-bill.md).
- **Seen:** a clock was 2 hours slow, then 1, and then right. Or it was an hour fast, then an hour slow, and then right. What was read meanwhile stayed in those hours.
- **Cause:** a clock counted as having been slow only if one jump made up for all of it.
- **Fix:** its jumps are added up.
- **Test:** the case CD6a.
- **Open:** the second, CD6b. The jump back is taken for one slow clock, which is never made up for. It would take a stack of setbacks, which was not attempted.
