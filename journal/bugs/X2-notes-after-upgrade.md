# X2: an upgrade voided the quorum notes

**How it showed.** With a member dead, a reboot into the new release needed an operator.

**Cause.** The first fix of S4 could not read the notes of 0.1.0.

**Fix.** They were read, until all notes were removed ([S4](S4-old-disk.md)). That reboot now waits on purpose. A plain restart into the new release does not, as the old rollback guard is accepted.

**Test.** `the_guard_of_the_first_release_proves_the_log`.

**Cost.** See S4.
