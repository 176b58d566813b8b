# B3: a churn that had just begun used up another tenant's wait for the disk

**How it showed.** In a test of [K10](K10-power-cut-after-a-deletion.md)'s fix. From 80 to 300 ms into one tenant's burst of revocations, on a disk that takes 30 ms, another's was used before it was synced. A power cut would have brought its rule back.

**Cause.** A tenant counted as churning only once it had used up the whole wait.

**Fix.** A tenant's first revocation in a second may always wait 125 ms, less what other such revocations have lately taken.

**Test.** `nor_does_a_churn_that_has_just_begun_use_up_anothers_wait` failed before. `no_backlog_grows_however_many_tenants_revoke_in_turn` guards the cost.

**Cost.** A run of changes can be 125 ms later. No single one waits longer than before.

**Attacked.** The fix let a backlog grow, and missed a tenant's second revocation: [B41](B41-waits-for-the-disk-outgrew-their-half.md).
