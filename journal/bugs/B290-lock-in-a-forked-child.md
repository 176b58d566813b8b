# B290: a forked child kept the lock on an agent's folder

**How it showed.** `what_ntp_adds_does_not_count_as_time_even_across_a_restart` failed once on a busy machine, with "another agent uses" its folder.

**Cause.** The lock ended only when its last descriptor was closed. Another test had just forked, and its child had yet to close its copy. An agent forks nothing, so only tests met this.

**Fix.** The lock is released before its file is closed.

**Test.** `a_lock_ends_although_a_child_has_inherited_it`.

**Cost.** None.
