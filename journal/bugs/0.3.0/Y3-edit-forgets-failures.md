# Y3: an edit of a monitor forgot a member's failed checks

**Found by** a test of this release's fixes, before the release.

**How it showed.** A failed member got connections for 22 s, against a limit of 16.1 s.

**Cause.** [L12](L12-slow-first-check.md)'s fix kept the verdict, but not the count of failures.

**Fix.** An edit of times and counts changes only those.

**Test.** `an_edit_of_a_monitor_keeps_the_failures_so_far`.

**Cost.** None.
