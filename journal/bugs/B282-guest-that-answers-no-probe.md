# B282: a silent guest that answers no ARP probe still cannot be called (open)

**How it showed.** It is what [B280](B280-silent-guest-after-a-restore.md) leaves.

**Cause.** The host has no other way to learn that the guest runs there. After a move it asks only a device that it has seen in use, so never an emulated VM without runs.

**Fix.** None. Taking silence for presence could revive an outdated table, or start a move that the guest has not made.

**Test.** `so_is_one_that_answers_no_probe` is expected to fail.

**Cost.** None.
