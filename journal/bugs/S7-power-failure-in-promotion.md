# S7: a power failure during a promotion deadlocked the store

**How it showed.** All three members lost power within milliseconds of a learner's asking for its vote, and none served again.

**Cause.** The learner counted as a voter before it was one, and took the only place that a laggard may have.

**Fix.** A member that may or may not have a vote says so, and goes last. If it is running while the others reboot, it stops and is ranked with them.

**Test.** `a_laggard_that_may_have_no_vote_goes_after_one_that_has`, `a_running_learner_that_has_asked_for_its_vote_makes_way_for_voters_that_reboot`.

**Cost.** None.
