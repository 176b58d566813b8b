# B230: nobody told a gateway of the epoch that it had missed

**How it showed.** It was the open part of [B100](B100-gateway-away-for-an-epoch.md). Two gateways are cut off together with a host for the whole epoch of a wrong backup. The one that had it is dead at the next restore.
With real processes, 1,360 replies for one tenant reached another (promise 2), and 736 if the store was wiped again and all relays and API servers restarted.

**Cause.** Only gateways were asked. The store, the relays and the hosts all knew of the epoch, but no message carried it.

**Fix.** The fleet's keyring names the latest earlier epoch that had agents. A gateway gets it in the first update of a restore, and logs it. If its own config was older, it is as blind as one with an empty disk.

- A restore takes that epoch from the live store and from the backup.
- A wiped store takes it from the fleet's receipt, which agents, relays and API servers already hand back.
- Until then a relay adds the epoch that it had itself, or that a receipt in a hello proves.
- During its hold-down a gateway goes on asking hosts, and one that still has the epoch shows the relays' signature of it.

No agent's bare word counts, so neither a stranger nor a stolen host can make an epoch up. A late word stops the gateway when it comes.

**Tests.** The episode `gateways_away_for_an_epoch` with seeds 8 and 9 failed before. So do these without the fix: `so_do_two_that_were_cut_off_with_a_relay_or_a_host`, `so_may_a_lone_one_that_was_cut_off_with_a_host`,
`nor_do_they_if_they_were_cut_off_with_a_host`, `nor_do_the_disks_of_all_enrolled_gateways`, `a_late_word_of_the_epoch_counts_too_and_outlasts_a_reboot`, `the_fleets_keyring_names_the_epoch_before_a_restore`,
`a_relay_names_the_earlier_epoch_that_it_had_or_that_a_receipt_proves` and `so_does_a_current_one_when_a_host_proves_an_epoch_that_it_has_skipped`.

**Attacked.** With real processes, one and three gateways went through a first install, two restores in a row, a restart, a reboot, a power cut without the store, a wiped store and `new-epoch`. None waited for a hold-down.
Agents of 0.1.0 took the new field, and a restore by either release worked beside agents of 0.1.0. A rollback after the rest was clean. One during it leaves gateways out, as it did before and as the changelog says.
Twelve more runs raced the word against the second restore: with no API server, with the gateways on a relay that no other host reached, and with the other tenant on the host that was cut off with them.
Four of those leaked, all with that tenant on that host. That began before the second restore had returned, as in R1, and ended at most 0.2 s after.
A replayed signature counts only for an epoch that the gateway has really skipped, and once. But it counts however late it comes, so without a relay it can then cost one needless hold-down.
From reading only: a lone gateway whose config had no address has no hold-down, so it asks no host and waits for the keyring. That became [B380](B380-gateway-without-an-address-asked-nobody.md).

**Cost.** A gateway that has really skipped an epoch stays out of service for the hold-down, even if that epoch was short or harmless. After one restore, or a power cut, nothing waits.
Each gateway sends ten more small packets a second during a hold-down. The keyring has the optional field `earlier_epoch`, which 0.1.0 keeps and ignores.
