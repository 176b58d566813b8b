# R9: one slow read at boot left a host dark

**How it showed.** The disk took 2.5 s, with no relay up. The host stayed dark when the disk was well, and after a restart.

**Cause.** The late read was thrown away, and the new rollback guard made the copy look foreign.

**Fix.** While the agent has no config, a thread goes on reading, also after errors, and its result is used. A guard from before the first batch counts as none.

**Test.** `a_copy_that_is_read_too_late_is_used_then_and_after_a_restart`.

**Cost.** None.
