# B80: one damaged member could still beat two sound ones (partly open)

**How it showed.** In tests of the fixes of [B20](B20-log-vouched-for-damage.md) and [B21](B21-each-heard-only-its-own-log.md). One bit gave a key of 0.1.0 the value of a put that had been refused, and a sound member gave way.
Second, one member had the damage in its log too, and the others' logs had lost the put. Both sound members gave way. Before the logs were asked, numbers settled both rightly.

**Cause.** A log that lacked the true put was heard. And one log was enough to overrule any number of members.

**Fix.** A log is heard only if it has every entry since the store began, with good checksums, and so is sure to hold the true put.
All members' logs are heard. Where two or more of a side answer, it is wrong only if one of its own logs shows that.

**Test.** `nor_does_a_refused_put_vouch_for_a_damaged_value` and `one_members_own_log_does_not_overrule_two_others` failed before. `a_log_that_was_sent_a_snapshot_or_has_lost_an_entry_does_not_hold_all`.

**Cost.** More of [S21](S21-copied-damage-wins.md) is open. A log has no say once etcd has deleted a segment or sent it a snapshot. So copied damage also wins if the one damaged member with a whole log
gives way and is sent the other's database before that one has compared. A dispute reads the databases and logs more often.

**Still open.** A write is damaged in one member's memory before it is logged, no other log is whole, and only one sound member answers. That one gives way, as it must in B21's case, which looks the same.
`nor_one_of_them_while_the_other_is_silent` is expected to fail.

**Beside supervisors that lack the question,** a lone damaged member gave way in four mixes, and no sound one did. An older one that is sound still gives way to copied damage,
perhaps while a newer damaged one does, which leaves no majority.

**Attacked** on three real members, with seven more kinds of damage. In six, copied damage won or was given a checksum: [B190](B190-damage-beside-a-checksum.md), [B192](B192-damage-was-given-a-checksum.md), [B194](B194-copied-loss-of-a-record.md).
A member that alone had lost a deletion gave way. Five members were not tried.
