# G4: `whois` was certain of a project that did not have the address

**Found by** an outside test of the guests' services.

**How it showed.** Just after a server's outage, it named the old holder as well as the new, as certain.

**Cause.** It tested the log's coverage at one instant, and listed the holders of the whole window.

**Fix.** It is certain only if one stretch of the log spans the window.

**Test.** `an_answer_is_certain_only_if_its_whole_window_has_no_gap_however_short`, and the case G4.
