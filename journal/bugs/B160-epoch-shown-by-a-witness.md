# B160: a gateway forgot an epoch that only a host or another gateway had shown it

**How it showed.** In a test of what [B100](B100-gateway-away-for-an-epoch.md) left open. Two gateways hear no relay, and hosts prove the wrong backup's epoch to them. A third carries their address for another tenant,
and is dead at the next restore. With real processes, 1,376 replies for the one tenant reached the other (promise 2).

**Cause.** Such a proof stopped the gateway, but only a relay's word was noted as an epoch that it had missed.

**Fix.** It notes the first later epoch that a host proves or another gateway reports. A rebooted one also heeds a host's bare word, unless the store has confirmed its config since.

**Test.** `a_gateway_remembers_an_epoch_that_only_a_witness_has_shown_it`, `so_does_a_rebooted_one_that_a_host_has_vetoed` and the episode `gateways_away_for_an_epoch` with seed 3 failed before.

**Cost.** As for [B30](B30-gateway-skips-an-epoch.md), that gateway stays out of service for the second restore's hold-down. A stolen gateway can do that to one whose config is stale, at its next restore.
`told_epoch` in `restore.note` is now also set while a gateway lacks a restore that it knows of.

**Attacked.** Each of its three parts has a test that fails without it. A later word could displace an earlier: [B222](B222-second-epoch-displaces-the-first.md).
