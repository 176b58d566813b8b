# B190: copied damage won if it hid a checksum, or lay beside it

**How it showed.** Two members had the same bit changed in a record of this release: in the tag of its checksum, or in the tag of etcd's value, which then reads as empty. Or it was in a head's count of puts,
which guards every write. No log was whole. The sound member gave up its database each time.

**Cause.** The fix of [S21](S21-copied-damage-wins.md) looked only for a checksum that fails. Such a record seemed to have none, as one of 0.1.0 does, and no checksum covers the count.

**Fix.** Where two members hold one put differently, and it proves itself on only one, the other is wrong. A head proves itself only if its count is its version's number.

**Test.** `copied_damage_that_hides_a_records_checksum_does_not_win`, `nor_does_copied_damage_that_empties_a_record` and `nor_does_copied_damage_in_a_heads_count_of_puts` failed before.

**Cost.** A dispute reads both databases once more. As with the logs, nothing is decided if the two also differ in which puts there were, or in over 64 keys.

**Attacked** with a damaged member that carries out another write than the rest, which found [B261](B261-refused-write-won-by-its-checksum.md).
