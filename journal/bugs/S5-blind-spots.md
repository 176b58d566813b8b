# S5: the three blind spots of the supervisor (partly open)

**How it showed.** Writes were lost to a block snapshot beside a dead member, and to a rollback in place by as long as the supervisor had been frozen.
A machine that is rolled back with its memory loses them too.

**Cause.** The first is [S4](S4-old-disk.md). For the second, the supervisor wrote the rollback guard every 50 ms while etcd ran, so the guard could be behind by any time.

**Fix.** The guard is written once, after etcd has ended, by a small process that outlives etcd and the supervisor and holds the folder's lock until then.
If that process dies too there is no guard, and the disk is unverified.

That process could be frozen in its turn, and then vouched for files that `cp -r` had put back. It now also checks that a file among etcd's, which etcd never
writes, is untouched. A tool that rewrote the log alone, in place and with a new time, still passed. So it also has inotify count how often the log is closed
after writing, which the kernel does whether or not the process runs. One close more than etcd's own, and there is no guard. Doubting any long gap in its own running was weighed: time is no proof, and a busy machine has gaps.
`rsync -a` got past that: it leaves the untouched file alone and puts a new log in place, whose count began at zero. A segment now counts only if it was there
at the start, or began as one of etcd's spare files. The closes for a repair are allowed only to a segment that was there.
The count misses a tool that still has the log open, and is not made if the user has no inotify instance left. So the process vouches only if it has a count,
and a lease shows that nobody has the log open for writing. At first it demanded that only after a SIGSTOP or a gap of 5 s, and so missed a short freeze by a cgroup. It now always does.
Checking that the log holds what was last seen is not enough: a write and its rollback can both fall between two looks.
It died of the SIGTERM that systemd sends to a whole unit, unless the unit said `KillMode=process`, which in turn left a frozen one holding the lock for good. It now ignores that signal.

The supervisor checks the disk, and etcd opens its log a moment later. If the disk went back while either was paused in between, etcd voted on the old log.
etcd reads the file of its peers' authority twice between reading its log and its first word to a peer. So an etcd that resumes is given a named pipe for that file, the *gate*.
The supervisor answers each reading only if the log still holds the record that it ended with when it was checked. If not, it kills etcd, and the disk is unverified.
Once etcd has answered a read, the gate checks no more. At first a stray reader of the pipe ended a sound member whose etcd had since deleted that segment.
Probation ends with a restart that needs no guard, as some members can never write one. That took an old log too, when the guard's writer had refused it. Now the log must reach as far as the supervisor saw it when etcd ended.
That missed what etcd wrote on probation while its supervisor was frozen, if the log went back before the supervisor looked again: a test lost three saved writes.
The guard's writer now says whether it saw a sign of a rollback, or only could not vouch. After a sign the disk is unverified.
That left every case in which the writer saw nothing: it was killed, had no inotify instance, never saw a segment, or the tool still had the log open.
Doubting every missing guard would keep a member that can never write one on probation for good. So the proof now comes from etcd itself.
The supervisor freezes it, forbids it to write, reads from `/proc` where it stands in its open log, and kills it. No rollback moves that place, and the log must hold every whole record before it.
If the place cannot be read, only a guard will do. The writer's silence proves nothing any more.
A segment that went away under the guard's writer was not counted as a sign of a rollback, and now is: `a_segment_that_goes_away_is_a_sign_of_a_rollback_but_no_log_at_all_is_not`. A false sign costs one more admission.
A member that founds a store, joins as a learner or is forced to start alone has no gate. The first two start on an empty folder, and the third on an operator's word.

**No fix is possible** for the third. In both of these histories C lags, A dies, and B and C are in the same state to the last bit:

1. B is paused at time t, and later goes on.
2. B is snapshotted at t, saves writes with A, and is rolled back.

In the first B and C hold every write, and must serve, since only a minority has failed. In the second they must not. What we weighed:

- Doubting a jump of the clock, or a new VM generation id. The clock is rolled back too. Either sign comes from the hypervisor after the machine
  runs again, and etcd votes in that same instant; B may even still lead, and need no vote.
- Waiting for every member before each election and each write. That survives no crash at all.
- A witness outside the store. An API server that saw the lost writes does refuse the store, with a `--dir` also after a restart. But it may be down, and cannot bring them back.
  For B to wait for one would make it a fourth member, whose crash stops the store.

**Test.** `a_rollback_to_when_the_supervisor_froze_does_not_start`, `a_rollback_while_the_writer_of_the_guard_is_frozen_does_not_start`,
`nor_does_a_rollback_of_the_log_alone`, `nor_does_one_while_etcd_is_frozen_too`, `nor_does_one_that_replaces_the_files`,
`nor_does_one_by_a_tool_that_keeps_the_log_open`, `nothing_is_sure_without_a_count_or_while_the_log_is_open`, `what_etcd_does_to_its_own_log_is_not_taken_for_a_rollback`,
`a_member_whose_processes_are_all_told_to_end_restarts_beside_a_dead_one`. `a_member_that_was_only_paused_restarts_beside_a_dead_one` shows that a pause alone holds nobody back.
`a_tool_that_keeps_the_log_open_is_noticed_after_a_freeze_that_left_no_sign`, `a_member_whose_log_another_process_holds_open_does_not_start_unasked`.
`a_rollback_under_an_etcd_that_is_paused_as_it_starts_loses_nothing`, `nor_does_one_just_before_etcd_opens_its_log`, which also shows that an etcd still reads that file after its log.
`nor_does_one_at_the_end_of_probation`, `nor_does_one_at_the_end_of_probation_that_only_the_supervisor_notices`,
`nor_does_one_on_probation_that_only_the_writer_of_the_guard_notices`, `a_member_that_can_never_write_a_guard_gets_out_of_probation`,
`reading_the_gate_of_a_member_that_serves_does_not_end_it`.
`a_rollback_on_probation_that_no_process_sees_loses_nothing`, `nor_does_an_unseen_one_that_replaces_the_files`, `a_log_reaches_as_far_as_its_writer_if_it_lacks_no_whole_record`,
`a_member_whose_guard_has_no_writer_gets_out_of_probation_beside_a_dead_one`.
`an_etcd_that_is_let_go_on_before_it_is_killed_saves_nothing_beyond_its_mark` fails if etcd is not forbidden to write. That test has gone with the restart, since [probation now ends without one](../power-cut.md#with-every-member-back).
`a_machine_that_is_rolled_back_with_its_memory_loses_nothing` is expected to fail.

**Cost.** One more process and one inotify instance for each member. Without an instance, or on a file system without leases such as NFS, every restart counts as a reboot: it is slower, and waits beside a dead member.
If another program opens the log for writing and closes it during probation, or etcd begins a segment from a spare that the writer has not yet seen, the member goes through admission again, and waits beside a dead member.
A leader whose probation ends is killed, so it hands nothing over, and the others elect. A member that has neither a guard nor a readable `/proc` never leaves probation.
An etcd that is starting waits while its supervisor is frozen. If the pipe cannot be made, the supervisor warns and starts etcd without it.
The guard has two more fields. That of 0.1.0 is accepted if the log ends exactly where it says.

**Attacked.** While only the writer's complaint counted, a rollback that had yet to copy one file lost three saved writes. Knowing where etcd's log ended closes that: `nor_does_one_that_is_not_finished_when_probation_ends`.
