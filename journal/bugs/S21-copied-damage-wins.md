# S21: damage that had been copied outvoted the sound member (partly open)

**How it showed.** With the same byte changed on two members, the third gave up its database as damaged. One bad disk is enough for that: etcd sends
the leader's database to a member that lags or is replaced.

**Cause.** The fix of [S13](S13-damaged-database.md) took it that two databases are never damaged alike.

**Fix.** When hashes differ, each member is searched for a key that fails its checksum. One that has such a flaw has no say, and is replaced if it
differs from one that has none. Global keys and the epoch key have one now too.

Keys that 0.1.0 wrote get one within seconds of the upgrade, from what a majority holds.

Until then the logs are asked, which are not copied with a database. Where two members remember one put differently, and their logs hold
the bytes of only one, the other has a flaw. Only a log with every entry counts ([B80](B80-one-log-beat-two-sound-members.md)).

**No fix is possible** once the log has lost that put too, and numbers settle it. A and C hold x, and B holds y. Either x was written and B is damaged, or y was written
and A's damage was copied to C. B sees the same in both. The log is not asked either if the two differ in which puts there were, or in over 64 keys: it may lack a later put that came in a snapshot. Nor is it if a name differs ([B20](B20-log-vouched-for-damage.md)).

**Test.** `damage_that_was_copied_does_not_outvote_the_sound_member`, `nor_does_copied_damage_in_a_global_key`,
`copied_damage_in_a_record_of_the_first_release_does_not_win_once_it_is_sealed`. `copied_damage_in_a_key_of_the_first_release_does_not_win`,
`a_member_that_is_alone_with_such_damage_gives_way`. Expected to fail: `copied_damage_does_not_win_although_the_log_has_lost_that_key`.

**Cost.** A dispute reads each database up to five times, and the log. A member with a flaw now stops even if the store then has no majority.

**Attacked.** Damage could get past the checksums of this release too: [B190](B190-damage-beside-a-checksum.md), [B194](B194-copied-loss-of-a-record.md). And it could be given one: [B192](B192-damage-was-given-a-checksum.md).

**A wait that is needed.** After a power failure two members may differ with nothing to decide, while the third disk looks like a copy. All three then wait. That disk may be old, and would then be sent the leader's database and outvote the other with it.
`/healthz` of the two gives the `force-start --alone` that ends the wait: `two_that_differ_beside_a_copied_disk_wait_and_their_advice_ends_that`.
