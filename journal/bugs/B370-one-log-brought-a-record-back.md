# B370: one member's log could still bring a deleted record back

**How it showed.** As in [B262](B262-log-without-the-deletion-won.md), one member had lost a deletion from its database and its log, and another's supervisor was silent. But no other log was whole.
The third member gave up its sound database. Before the fix of [B194](B194-copied-loss-of-a-record.md), numbers settled this rightly.

**Cause.** A log could vouch for a record that its own member had. That a deletion is missing from it may be the very damage.

**Fix.** That part of B194 is undone. Only the log of a member that lacks a record can show that it should be there.

**Test.** `nor_does_it_beat_a_member_whose_log_is_old` failed before, and passes with a supervisor from before B194.

**Cost.** If only the sound member's log is whole, the copied loss of a record is left to numbers also when just one damaged member answers. With two it already was.

**Attacked** with five members, of which three had lost a record and had whole logs, and with a supervisor of an earlier commit on the damaged member. No sound member gave way.
A damaged member whose supervisor is from before databases were compared goes on serving, and the others only warn.
