# P8: a restore cost a guest that had not left its device its connections

**How it showed.** A guest had moved after the backup. It ran on, and was bound to its host again 3 s after the restore. Its
connections were lost.

**Cause.** Its stay ended with the erased binding, and no table from before a restore is trusted.

**Fix.** The stay is kept as an orphan. It goes on under a later binding if the guest is still on the same device, since no other
stay can have had it. The first attempt took a held frame as proof of that, and the simulator found wrong answers.

A sweep of 72,000 seeds found two more. An orphan's frames were passed on to the backup's host, which translated them, so the orphan's
table lacked those flows; they are now dropped. And a frame that had waited in a paused agent's socket passed for proof; frames now
count only 150 ms after the binding. Seeds 5000000402779 and 3000000400918 showed these.

That margin was not enough: the agent can be paused just after it has read the binding, and after a restart the run that an emulated VM's old frame
names counted at once. Both now count only if the kernel's timestamp is later than the binding. [C21](C21-orphan-after-a-fallback.md) is another flaw.

**Test.** `a_guest_that_stays_on_its_device_outlasts_a_restore_that_erases_its_move` failed before. Also
`a_table_from_before_a_restore_is_not_kept_for_another_device`, `a_held_frame_does_not_show_that_a_guest_has_stayed`,
`a_frame_from_a_backlog_*` and `frames_that_follow_a_restore_*` (both fail without their fixes), the `adrift`
seeds, and the model's `same-device`.

**Cost.** An orphan's table is kept for 2 h 4 min. The port must be bound directly: a prepared move does not adopt it.
