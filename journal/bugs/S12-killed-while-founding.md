# S12: a kill during founding left an unused store waiting for an operator

**How it showed.** The members of a new store were killed as the first etcd made its log, and then said that most disks were empty or damaged.

**Cause.** A log without entries counted as damaged.

**Fix.** It counts as empty if it is the first segment, has no term, and ends cleanly.

**Test.** `founders_that_were_killed_before_their_first_entry_found_the_store`.

**Cost.** None.
