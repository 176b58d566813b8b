# B194: copied damage that took a record away won (partly open)

**How it showed.** One bit hid a record's name on two members, so that after a start they had no such key. Every log was whole. The sound member gave up its database, and deleted it.

**Cause.** A key that is gone fails no checksum, and the logs of [S21](S21-copied-damage-wins.md) were asked only about values.

**Fix.** If all that two members differ in is records that one of them lacks, that one is wrong if its own whole log has their puts and no deletion of them.
Any further difference leaves it to numbers, since a damaged member may carry out a write that the others refuse.

A database that gives way is also kept, as `db.replaced` in `--dir`, so that the last sound copy can still be read by hand. That holds for all of S21.

**Still open.** Without such a log, numbers settle it. The member with the record looks just like one that has lost its deletion, and must then give way. A global key, a record of 0.1.0,
and a lost put that uncovers an earlier one are left to numbers too: each can look like a write that only a damaged member carried out, or like a damaged name ([B20](B20-log-vouched-for-damage.md)).
A count of records in each head would show some of it, but was not built: 0.1.0 writes heads too, and would not keep it true.

**Test.** `copied_damage_that_takes_a_record_away_does_not_win` and `the_database_that_gives_way_to_it_is_kept` failed before. `a_log_does_not_vouch_for_a_record_whose_deletion_one_member_has_lost` guards it.
`not_even_if_no_log_is_whole` is expected to fail.

**Cost.** Such a dispute reads both databases once more. One more database stays on the disk until it is deleted or the next gives way. It is not kept unless three times its size and 256 MiB are free.

**Attacked** with three and five members, and on a disk too full to keep the database, where the member came back all the same. One damaged member could now beat the sound ones: [B260](B260-refused-record-won.md), [B262](B262-log-without-the-deletion-won.md), [B370](B370-one-log-brought-a-record-back.md).
