# B192: copied damage was given a checksum while the sound member was down (partly open)

**How it showed.** Two members had the same damage in a key of 0.1.0, and the third was down. Every log was whole and had the true put. The leader gave the damaged value a checksum, which the sound value fails.

**Cause.** The logs of [S21](S21-copied-damage-wins.md) were asked only when members differed, and a majority was enough for a checksum.

**Fix.** While a member is missing, a leader whose log is whole seals only values that are in it. When the sound member is back, the logs decide as usual.
Waiting for every member was weighed, but would leave sound keys without a checksum for as long as one is dead.

**Test.** `copied_damage_gets_no_checksum_while_the_sound_member_is_down` failed before. `sound_keys_get_theirs_while_a_member_is_down` guards the cost.

**Cost.** Such a pass reads the log once, and holds a hash of each put. The keys after a damaged one wait too. Until the sound member is back, the two that agree are believed.

**Attacked** with real upgrades from 0.1.0 and a rollback, with restores, mixed API servers and a member down, on three and five members. Every sound key got its checksum.

**Still open,** under S21. The damage is still sealed if no supervisor that answers has a whole log ([B371](B371-follower-log-was-not-waited-for.md)).
Waiting would not save it: once the sound member is back, its log alone does not overrule two others ([B80](B80-one-log-beat-two-sound-members.md)). And it would leave the sound keys of every old store open to damage. `copied_damage_gets_no_checksum_from_a_leader_whose_log_is_old` is expected to fail.
