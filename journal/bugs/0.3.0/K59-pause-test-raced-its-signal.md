# K59: a pause test raced its own signal, and the witness of stalls watched the wrong thread

**Found by** a clean run of CI, and traced in an outside review of the checks.

**How it showed.** In `a_pause_that_begins_as_the_agent_wakes_is_not_taken_for_idle_time`, 1 of 20 datagrams that were sent to a stopped agent was delivered.

**Cause.** The test's. Linux gives SIGSTOP to the main thread, and stops the workers only once that has had a core. The test waited 50 ms and then sent.
With the main thread's core taken for 100 ms, the review saw 12 of 12 delivered before SIGCONT, so on time.

**Fix.** `pause` in `crates/cli/tests/linux/stalls.rs` returns when every thread has stopped. Each test that sends to a paused agent uses it. No time, count or limit has changed.

**The same mistake elsewhere.** `Stalls` watched the main thread, which sleeps for a second at a time. So it saw a stall at every moment, and any loss that an agent had counted as late was excused.
It now watches the workers. `an_idle_agent_is_not_taken_for_a_stalled_one` failed before.
