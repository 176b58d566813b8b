# S6: two reboots deadlocked three healthy members

**How it showed.** A rebooted, and B rebooted just as A, now a learner, began to answer. The store stayed without a leader.

**Cause.** A learner has no election timer, so it names its last leader for ever, and nobody in doubt starts under a leader.

**Fix.** Only a voter counts as led. A plain reboot also no longer makes a learner ([S8](S8-majority-up-and-stuck.md)).

**Test.** `a_learner_that_still_names_a_leader_holds_nobody_back`.

**Cost.** None.
