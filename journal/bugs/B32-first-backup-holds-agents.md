# B32: after a restore of a backup of 0.1.0 into a wiped store, no agent was served

**How it showed.** The episode `backup_of_previous_release` with seed 1, in three runs of five. Every agent followed a relay, but had no change for as long as the episode lasted (promise 1).

**Cause.** A relay holds an agent back until the store has taken its receipts. That backup has no escrow, so the relay opened them with the one that the fleet would get.
The API servers did not, and ignored them. The fleet gets its escrow with the next step of a rotation, which waited for those agents unless it came first.

**Fix.** An API server checks a receipt with the same escrow as a relay. It costs nothing.

**Test.** `a_backup_of_the_first_release_takes_receipts_back_before_the_fleet_is_written` failed before.

**Attacked.** That showed [B101](B101-tenants-receipt-alone.md).

**B101 was attacked** with a second restore, in memory, which found [B193](B193-keys-taken-back-without-a-receipt.md). The episode `backup_of_previous_release` broke no promise on real processes with seeds 1 and 3, which wipe the store.
