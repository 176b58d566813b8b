# B32: after a restore of a backup of 0.1.0 into a wiped store, no agent was served

**How it showed.** The episode `backup_of_previous_release` with seed 1, in three runs of five. Every agent followed a relay, but had no change for as long as the episode lasted (promise 1).

**Cause.** A relay holds an agent back until the store has taken its receipts. That backup has no escrow, so the relay opened them with the one that the fleet would get.
The API servers did not, and ignored them. The fleet gets its escrow with the next step of a rotation, which waited for those agents unless it came first.

**Fix.** An API server checks a receipt with the same escrow as a relay. It costs nothing.

**Test.** `a_backup_of_the_first_release_takes_receipts_back_before_the_fleet_is_written` failed before.

**Attacked (B101).** A tenant's receipt was then accepted, but not taken back until the fleet was written. Nothing does that if the fleet's own receipt is under a later escrow.
It is now opened with the same escrow. `so_it_does_a_tenants_receipt_alone` failed before.

**B101 was attacked** with a second restore, in memory, which found [B193](B193-keys-taken-back-without-a-receipt.md). The episode `backup_of_previous_release` broke no promise on real processes with seeds 1 and 3, which wipe the store.
