# R7: a port that found no slot was never tried again

**How it showed.** After 4,500 ports had come and gone and the agent had restarted, the host's only VM got no network.
Nor did one that had come while the host was full.

**Cause.** A restart replays the log's history, and each old port took one of 4,094 slots, for ten minutes if its tenant
had left. A port that found none was forgotten.

**Fix.** A port of a tenant that has left is freed at once, unless it has flows or is frozen. A port that finds no slot
waits, and takes the next free one.

**Test.** `a_port_that_found_the_host_full_works_once_there_is_room` and
`ports_that_have_come_and_gone_leave_room_after_a_restart`.

**Cost.** None.
