# N65: after a restore, an address went to another tenant without its rest

**How it showed.** Simulator seed 45027524. A restore gave an address back to its tenant in the backup, which then cleared its router's gateway. 28 ms later the store gave the address to the tenant
that had it just before the restore. No packet was seen to reach the wrong tenant.

**Cause.** A gateway's word gives a VM its ports back, with their address unless somebody holds that. The check took every released address for one that was released before the backup, and so had rested.

**Fix.** An address that another tenant has released since the restore is not taken back. Nor is one that it released in an earlier epoch whose hold-down had not ended, since the gateway may have missed that epoch.

**Test.** `nor_if_another_tenant_has_released_it_since_the_restore`, `nor_if_it_did_so_in_an_epoch_that_the_gateway_may_have_missed`, and the seed in `nor_do_those_that_once_did`.

**Cost.** The VM's connections on that address end, as they do if the other tenant keeps it. So they do if the release and the backup both came within a hold-down of an earlier restore.

**And again.** A second restore may use a backup that has no record of the other tenant's time with the address. A gateway that had missed that epoch then got the address back without a rest.
Epochs are minutes, so no gateway can tell by itself that it has missed one. There are two guards now, since each can be missing:

- An API server that lives through a restore remembers who last had each address, and gives it to no other tenant on a gateway's word.
- A gateway asks for an address only once every other enrolled one has said that its own config from before the restore was of no later epoch. Nor does it speak for a tenant that the last epoch had yet to reach there.

If every gateway has missed the epoch and the API servers have restarted, neither guard holds. That does harm only if a gateway that the second backup lacks has led the address to the other tenant.
Since [B160](B160-epoch-shown-by-a-witness.md) and [B162](B162-gateways-that-heard-nobody.md), gateways that heard of the epoch, or heard nobody, do not ask: `gateways_that_may_all_have_missed_an_epoch_ask_for_no_address`. The rest is [B100](B100-gateway-away-for-an-epoch.md).

The server at first remembered nothing of an epoch that had rested. But a gateway misses such a one too, if it is [erased in it](B30-gateway-skips-an-epoch.md), is retired, or goes back to an old disk.
Now a server whose copy was stale at the restore can refuse an address that has rightly changed tenants since.

Test: `nor_if_a_second_restore_has_erased_that_epoch`, `it_asks_for_an_address_only_if_every_other_gateway_shows_that_it_has_missed_no_epoch`, `nor_for_a_tenant_that_the_last_epoch_had_yet_to_reach`.

Cost: connections on an address that the backup lacks end if a gateway is silent for the 2 minutes after the restore, or had no config before it ([B31](B31-address-needs-every-gateway.md)). Otherwise they wait up to half a second longer.
