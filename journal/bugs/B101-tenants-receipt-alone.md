# B101: after a restore of a backup of 0.1.0, a tenant's receipt was not taken back

**How it showed.** In an attack on the fix of [B32](B32-first-backup-holds-agents.md). A tenant's receipt was accepted, but not taken back until the fleet was written.
Nothing does that if the fleet's own receipt is under a later escrow.

**Cause.** That backup has no escrow. Only the check of a receipt used the one that the fleet would get.

**Fix.** The receipt is now opened with the same escrow.

**Test.** `so_it_does_a_tenants_receipt_alone` failed before.

**Cost.** None.
