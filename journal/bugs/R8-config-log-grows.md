# R8: the config log grew without bound

**How it showed.** Each visit of a tenant added its snapshot for good: 1,226 KiB after six visits of 203 KiB.

**Cause.** Every snapshot raised the size at which the log is rewritten, and nothing lowered it.

**Fix.** That size follows only from the first snapshot, and then from the last rewrite.

**Test.** `tenants_that_come_and_go_keep_the_log_small`.

**Cost.** A config that is growing is rewritten each time it doubles.
