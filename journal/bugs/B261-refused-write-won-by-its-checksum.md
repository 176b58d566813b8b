# B261: in an upgrade, a refused write beat a saved one by its checksum

**How it showed.** As in [B260](B260-refused-record-won.md), a damaged follower carried out the loser of two writes. The winner came from an API server of 0.1.0, and the loser from a later one.
A sound member gave up its database, and with it the saved write.

**Cause.** The fix of [B190](B190-damage-beside-a-checksum.md) took two values of one key and revision for one put, and the one without a checksum for damaged.

**Fix.** A value that is byte for byte what 0.1.0 would write needs no checksum. One whose checksum was hidden by damage is no such value.

**Test.** `a_refused_write_does_not_beat_one_of_the_first_release_by_its_checksum` failed before.

**Cost.** None.

**Attacked** with the releases swapped, and with only the damaged member's log whole and a supervisor silent. That member was the first to give way in all three runs.
