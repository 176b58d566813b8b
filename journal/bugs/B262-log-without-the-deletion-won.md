# B262: a log that lacked a deletion beat one that had it (partly open)

**How it showed.** A deletion's key was damaged on one member before it was logged, so that member kept the record. One other supervisor was silent.
The third gave up its sound database, although its own log had the deletion. The deleted record would have come back.

**Cause.** In the fix of [B194](B194-copied-loss-of-a-record.md), a log that had the deletion said no more than one that could not be asked.

**Fix.** A whole log that doubts the record now speaks for both sides, which leaves it to numbers.

**Test.** `a_log_that_lacks_a_deletion_does_not_beat_one_that_has_it` failed before.

**Still open,** under [S21](S21-copied-damage-wins.md). If no other log is whole, such a member looks just like the one sound member beside two that have lost a record.
It is outvoted, and so is that sound member: `the_sound_members_log_is_enough_against_the_copied_loss_of_a_record` is expected to fail. Letting one log decide was tried, and taken back for that reason.

**Cost.** None.

**Attacked** with no other whole log and one supervisor silent. The damaged member then still won: [B370](B370-one-log-brought-a-record-back.md).
