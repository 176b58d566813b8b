# DC1. The backup of a nearly full store did not fit into an empty one

- **Found by:** an outside test of the operator's tools.
- **How it showed:** after all disks were lost, the restore of a store that had been 85% full failed with "no room for a second epoch".
- **Cause:** its estimate is above the true size, and supervisors looked for [a request for room](S10-a-restore-into-a-half-full-store.md) only in a store that was an eighth full.
- **Fix:** they always look, and a restore always asks.
- **Test:** the case DC1. It fills the store to 88%, since at 85% the estimate sometimes fitted.
- **Cost:** the supervisors of a small store also read the claim four times a second.
