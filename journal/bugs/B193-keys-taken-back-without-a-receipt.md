# B193: keys that came back into a backup of 0.1.0 left no receipt

**How it showed.** In a test of B101's fix ([B32](B32-first-backup-holds-agents.md)). A tenant's keys were taken back before the fleet was written, and saved without a receipt.
Agents give up theirs with each keyring. So a second restore into a wiped store would have wound those keys back, as in [T7](T7-restore-winds-back-keys.md).

**Cause.** The receipt was opened with the escrow that the fleet would get, but a new one was sealed only with an escrow that the fleet had.

**Fix.** A restored keyring is sealed with the same one.

**Test.** `and_it_leaves_a_receipt_for_a_second_restore` failed before.

**Cost.** None.

**Attacked** only by reading, and by seeing its test fail without the fix. Nothing was found.
