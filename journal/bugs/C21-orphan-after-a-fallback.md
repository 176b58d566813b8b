# C21: a table that outlasted a restore lacked the flows of a move that fell back

**How it showed.** A restore erased a guest's move. The guest was then migrated on, opened a UDP flow there, fell back to its device, and was bound
to that host again. The flow got a second public port.

**Cause.** [P8](P8-restore-erases-a-move.md)'s fix took the same device as proof that no other host had had the guest. A fallback returns to the
same device, and the restored store had not led the other host to ask this one.

**Fix.** The table goes on only if no other host has had a binding since the restore. The model has the same rule.

**Test.** `a_guest_that_has_fallen_back_since_a_restore_keeps_its_translation` failed before.

**Cost.** A guest that is first bound to a wrong host after a restore loses its TCP connections through NAT.
