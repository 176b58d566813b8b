# N9: NTP could slew the clock that orders stays

**How it showed.** By reading only. The order of stays allows for 0.1% of drift, and chrony may slew `CLOCK_MONOTONIC` by 8%.

**Cause.** The agent read that clock, for the 191 s too.

**Fix.** It reads `CLOCK_MONOTONIC_RAW`. An offset in the run folder (`clock.offset`) keeps the times of an earlier agent valid.

**Test.** `what_ntp_adds_does_not_count_as_time_even_across_a_restart`. It slews what the agent reads, since no test may slew the machine's clock.

**Cost.** One more file. Timers are still set on the slewed clock.
