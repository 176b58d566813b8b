# P7: an old host that was silent for five minutes lost its guest's TCP connections

**How it showed.** The old host's agent was paused for 310 s, and ran again with all its files. The connections did not go on.

**Cause.** The new host gave up after five minutes, and the old one kept the flows no longer.

**Fix.** Both wait for 2 h 4 min, as long as an idle connection lives.

**Test.** `an_old_host_that_is_silent_for_an_hour_still_hands_over` failed before.

**Cost.** A dead old host is asked for that long, and a table that nobody fetches takes its room for that long.
