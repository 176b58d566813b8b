# S21: damage that had been copied outvoted the sound member

**How it showed.** With the same byte changed on two members, the third gave up its database as damaged. One bad disk is enough for that: etcd sends
the leader's database to a member that lags or is replaced.

**Cause.** The fix of [S13](S13-damaged-database.md) took it that two databases are never damaged alike.

**Fix.** When hashes differ, each member is searched for a head or record that fails its checksum. One that has such a flaw has no say, and is replaced if it
differs from one that has none. Damage in a key without a checksum is still settled by numbers.

**Test.** `damage_that_was_copied_does_not_outvote_the_sound_member`.

**Cost.** A dispute reads each database once. A member with a flaw now stops even if the store then has no majority.
