# F2: a stall passed for idle time, so old packets were delivered

**How it showed.** A datagram that had waited 300 ms in a TAP's file was delivered in 27 of 30 tries, and a test failed
now and then.

**Cause.** A pause that began as a packet woke the agent was counted as sleep, and one within a turn was not counted at
all.

**Fix.** An agent with devices that have no timestamps sleeps 20 ms at most, and counts that too. It reads the clock
after the device. A first fix still excused 50 ms of sleep, and did not add up two short stalls.

Pauses of 60 ms, with half a millisecond between them, still let frames through after up to 550 ms. Each turn was short enough, and left the TAP unemptied.
And a frame that went on to the fair queue began its 100 ms afresh. Now the turns of over 10 ms add up until the device is empty, or 1,000 frames
have been read since (`overload/leftovers.rs`), and a queued frame keeps its possible wait.
A stall between a poll and its turn was not held against the frames that came during it, and now is. No check can catch a pause between the decision and the write.

**Test.** `a_pause_that_begins_as_the_agent_wakes_is_not_taken_for_idle_time`, `short_pauses_add_up_for_the_frames_that_wait_through_them`.

**Cost.** Such an agent wakes 50 times a second, and reads the clock for each frame. A stall of 80 ms can already cost
it the frames that wait.
After several stalls, up to 2,000 frames of a device that has not been empty since are dropped, though the last may be fresh.
