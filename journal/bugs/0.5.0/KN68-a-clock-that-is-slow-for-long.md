# KN68. A clock that was slow for long left traffic in hours that had ended

- **Found by** a review of the known issues, as [CD15](../0.3.0/CD15-clock-that-is-slow-for-long.md).
- **Seen:** a server was 3 hours slow for 4 hours. The first 3 hours of that traffic stayed in hours that had been billed.
- **Cause:** by its own readings, the server cannot tell that from a fast clock that was set right, and an outage. So it believed the slow clock in the end.
- **Fix:** hosts tell their time of day with their meters. While the median of most hosts is ahead by as much as the server has gone back, the slow clock is not believed. Its traffic then counts for the hour in which it comes right.
- **Test:** `a_clock_that_was_slow_for_longer_than_its_offset_leaves_no_traffic_in_hours_that_had_ended`, and the test after it for the other history. No real processes have played it.

Filing by the hosts' clocks was rejected: hosts that boot with a wrong time would then spoil a sound server's bills.
