# A signal ends a test's read

**Found by** CI, where `address_groups::removing_one_of_10_000_addresses_…` got `Interrupted` in place of `WouldBlock`.

**Cause.** The test's. Linux ends a read that has a timeout at any signal. SIGCHLD is ignored by default, but only if the child's parent thread does not block it,
and a thread blocks every signal while it starts another command. The kernel then wakes some other thread of the test program. Beside two threads that only start commands, 28 of 30 reads of 300 ms ended so.

[F6](../F6-flaky-tests.md) had found that, and mended three reads. About 60 others were left. Most take any error for silence, so they could also pass too early.

**Fix.** Every read in the `cli` crate's tests goes through `testkit`'s `Receive` or `ReadSome`, which read again. The crate's `clippy.toml` forbids the plain calls. No limit or timing changed.
Blocking SIGCHLD in the tests' threads would have been one line, but their children inherit the mask, and so would not run as they do for users.

**Test.** `only_an_interrupted_read_is_made_again`, and the lint.
