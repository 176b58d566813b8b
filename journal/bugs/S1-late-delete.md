# S1: a delayed request made a restore install an empty store

**How it showed.** `restore` printed "Restored 9 records", and the store was empty.

**Cause.** The request that clears the new epoch was retried, and its guard held more than once. The late copy deleted what had been checked.

**Fix.** Every request is guarded by the restore's claim, and each step moves the claim on (`backup/claim.rs`). The trial fix had three fixed steps, and left the last deletes unguarded.

**Test.** `late_copies_of_a_restores_requests_change_nothing` sends every request again just before the switch.

**Cost.** None.
