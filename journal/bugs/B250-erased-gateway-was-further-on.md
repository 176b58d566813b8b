# B250: gateways that were level vouched for an address that an erased one may have carried

**How it showed.** In a unit test, in an attack on [B200](B200-free-a-second-ago.md). Two gateways had missed the same changes before a restore. A third had joined since the backup.
The two took each other's word that an address had been free, and led it to the backup's tenant. The third may just have led it to another (promise 2).

**Cause.** "All were no further on" counted only the gateways of the restored fleet.

**Fix.** It does not count after a restore that has erased a gateway.

**Test.** `so_it_does_if_the_restore_has_erased_a_gateway` failed before.

**Cost.** After such a restore, an address that the gateways had seen free rests until a hold-down after the erased one is accounted for. If no gateway's config was current, ports that they had seen free rest too,
until 4 minutes after that. An only survivor already did both. No format changes.

**Attacked.** In a unit test, a gateway that was retired just after the restore left the same gap: see [B360](B360-retired-before-it-reported.md).
