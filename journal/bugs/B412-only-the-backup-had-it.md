# B412: a retired gateway that only the backup had counted as level

**How it showed.** In a unit test, in an attack on [B360](B360-retired-before-it-reported.md). Two gateways had yet to hear of a third's enrolment, which the backup had. The third was dead at the restore, and was then retired.
The two at once led an address that they had seen free to the backup's tenant. The third may just have led it to another (promise 2).

**Cause.** B360 counted only the gateways that were known before the restore, or still enrolled.

**Fix.** It also counts every name that has been enrolled since, and every name whose retirement comes with the restore.

**Tests.** `an_address_rests_if_they_only_hear_that_a_name_has_been_retired` and `an_address_rests_if_a_gateway_that_only_the_backup_had_is_retired_before_it_has_reported` failed before.

**Cost.** B360's, also where the retired gateway was enrolled by the restore or after it. A retired name does not say whose it was, so a host's costs the same if a gateway first hears of it with the restore. No format changes.

**Attacked.** In unit tests only, for addresses that stay dark. Two well gateways got the whole fleet with three known retirements under new ids, before or after the tenant, in one restore and in two.
They carried a free address after their first exchanges: `a_restore_that_brings_the_whole_fleet_with_known_retirements_holds_up_no_address`. That fails if known retirements count.
