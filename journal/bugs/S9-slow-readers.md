# S9: above half of the quota, slow readers never finished

**How it showed.** Backups failed with "that revision has been compacted", and an API server that started never loaded.

**Cause.** A snapshot was read at one revision, and a store that is half full keeps 2 s of history. Each page also had 10 s, on a connection that it shared with the probes.

**Fix.** Pages are read at the latest revision while a watch notes what changes, and the changed keys are put right at the end. The read has a connection of its own,
and no deadline for as long as bytes arrive. A link that is slower than the store's writes still cannot finish, nor could it follow.

**Test.** `a_snapshot_needs_no_history_and_is_of_one_moment`.

**Cost.** One more connection and watch for each snapshot. One whose member fails begins again.
