# B371: damage was given a checksum although a follower's log had the true put

**How it showed.** As in [B192](B192-damage-was-given-a-checksum.md), but the leader's log was not whole, and a follower's was. When the sound member came back, all three asked for an operator.

**Cause.** The leader asked only its own log.

**Fix.** While a member is missing, a leader whose log is not whole asks the other supervisors whether theirs is. If one is, it seals nothing, and that log decides when the member is back.

**Test.** `copied_damage_gets_no_checksum_while_a_followers_log_is_whole` failed before. `sound_keys_get_theirs_while_a_member_is_down_and_no_log_is_whole` guards the cost.

**Cost.** Supervisors have a new question, `IsLogWhole`. One that is older, or silent for 30 s, counts as a no, and such a pass waits that long.
With such a leader, sound keys have no checksum until the missing member is back or replaced, or the other one leads.

**Attacked** with five members of which one follower had the only whole log, with a frozen supervisor, and with followers of two earlier commits. Nothing hung, and no sound member gave way.
Sound keys were sealed at once beside older supervisors, after 30 s beside a frozen one, and otherwise when the missing member was back. So a whole log does not prevent a checksum if its supervisor is older or frozen.
