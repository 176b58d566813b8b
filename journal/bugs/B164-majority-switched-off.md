# B164: gateways that were switched off for a whole epoch vouched for each other

**How it showed.** In an attack on [B162](B162-gateways-that-heard-nobody.md). Two of three gateways are off during the wrong backup's epoch, and the third is dead at the next restore.
With real processes, 1,376 replies for one tenant reached another (promise 2).

**Cause.** A majority of disks proves that no release was missed, since that needs every gateway. An epoch does not.

**Fix.** Unless the new epoch's number is the very next, disks alone count only once every enrolled gateway has answered.

**Test.** `a_majority_of_disks_does_not_show_that_no_epoch_was_missed` and the episode `gateways_away_for_an_epoch` with seed 5 failed before.

**Cost.** If all gateways reboot without the store, it is restored, and one of them stays dead, the others serve nothing until that one is retired. No format changes.

**Attacked.** Two more roads leaked with real processes: [B220](B220-vouched-disks.md), with [B224](B224-vouched-without-a-host.md) behind it, and [B221](B221-answer-without-config.md).
The wait was as described, but `status` did not say what ends it: [B223](B223-what-ends-the-wait.md).
