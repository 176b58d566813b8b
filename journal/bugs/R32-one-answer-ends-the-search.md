# R32: a relay that answered one probe ended the search

**How it showed.** In a simulated run for [R21](R21-many-different-faults.md), an agent stayed at a stale relay for as long as the fault lasted, although the other one worked.

**Cause.** An agent leaves a stale relay on a second look at a fresher one, and tries no silent relay meanwhile. If that one answered no further probe, the second look never came.

**Fix.** Once it has missed two probes, it is tried like any silent relay.

**Test.** `a_better_relay_that_answers_only_one_probe_is_still_tried`.

**Cost.** None.
