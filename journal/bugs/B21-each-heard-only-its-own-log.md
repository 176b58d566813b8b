# B21: a member that was sent a damaged database never gave way

**How it showed.** Two members had the same damage in a key of 0.1.0, and the third's log had the true put. The one whose log lacked it went on serving, and would have passed the damage on.
Also, a member whose log had the damage too was no longer outvoted.

**Cause.** Under the fix of [S21](S21-copied-damage-wins.md) each member heard only its own log. One that is sent a database is not sent the puts in it.

**Fix.** Two members that differ hear both their logs. If those disagree, numbers settle it.

**Test.** `a_member_whose_log_lacks_the_damaged_key_gives_way_to_one_whose_log_has_it`, `a_member_whose_log_has_the_damage_too_is_outvoted`.

**Cost.** Supervisors have a new question, `SearchLog`. An older one hangs up on it, which counts as an empty log, and so does silence for 30 s. A dispute reads both databases once more.

**Attacked.** A damaged member's own log could now overrule two others: [B80](B80-one-log-beat-two-sound-members.md).
