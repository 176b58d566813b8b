# B220: gateways that had vouched for each other's disks forgot that they had been switched off

**How it showed.** In an attack on [B164](B164-majority-switched-off.md). The two boot before their way to hosts and relays is back, and vouch for each other.
With real processes, 1,120 replies for one tenant then reached another (promise 2).

**Cause.** Config that was vouched for counted as current, and an absence was counted only from the boot.

**Fix.** At a restore that skips a number, such config counts as a disk, unless a host has answered from its epoch or the gateway has been in touch since its boot.
That left one packet: see [B224](B224-vouched-without-a-host.md).

**Test.** `nor_does_it_once_those_disks_have_been_vouched_for` and the episode `gateways_away_for_an_epoch` with seed 6 failed before.

**Attacked.** Seed 6's way was played again with real processes, and nothing leaked. Three gateways that were switched off during one restore served 0.2 s after their boot.

**Cost.** B164's, also for a gateway that was vouched for and that no host has answered, as if all hosts run 0.1.0. No format changes.
