# Z4: a host that a second restore brings back stays shut out for a while

**How it showed.** An old backup went into a wiped store, a host was retired, and then a newer backup was restored. A host that only
the newer one has was enrolled, but refused by every peer until the keys had rotated. With a dead agent that can take hours.

**Cause.** A restore keeps the keyring in use. It takes enrolled agents out of `retired`, but not out of `forgotten`.

**Fix.** A restore splits those runs around the enrolled ids. An id that neither side knows stays shut out.

**Test.** `a_host_that_one_restore_forgot_is_heard_again_once_another_brings_it_back`.

**Cost.** None.
