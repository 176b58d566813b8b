# F2: a stall passed for idle time, so old packets were delivered

**How it showed.** A datagram that had waited 300 ms in a TAP's file was delivered in 27 of 30 tries, and a test failed
now and then.

**Cause.** A pause that began as a packet woke the agent was counted as sleep, and one within a turn was not counted at
all.

**Fix.** An agent with devices that have no timestamps sleeps 20 ms at most, and counts that too. It reads the clock
after the device. A first fix still excused 50 ms of sleep, and did not add up two short stalls.

**Test.** `a_pause_that_begins_as_the_agent_wakes_is_not_taken_for_idle_time`.

**Cost.** Such an agent wakes 50 times a second, and reads the clock for each frame. A stall of 80 ms can already cost
it the frames that wait.
