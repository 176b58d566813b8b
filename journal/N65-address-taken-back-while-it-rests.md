# N65: after a restore, an address went to another tenant without its rest

**How it showed.** Simulator seed 45027524. A restore gave an address back to its tenant in the backup, which then cleared its router's gateway. 28 ms later the store gave the address to the tenant
that had it just before the restore. No packet was seen to reach the wrong tenant.

**Cause.** A gateway's word gives a VM its ports back, with their address unless somebody holds that. The check took every released address for one that was released before the backup, and so had rested.

**Fix.** An address that another tenant has released since the restore is not taken back. Nor is one that it released in an earlier epoch whose hold-down had not ended, since the gateway may have missed that epoch.

**Test.** `nor_if_another_tenant_has_released_it_since_the_restore`, `nor_if_it_did_so_in_an_epoch_that_the_gateway_may_have_missed`, and the seed in `nor_do_those_that_once_did`.

**Cost.** The VM's connections on that address end, as they do if the other tenant keeps it. So they do if the release and the backup both came within a hold-down of an earlier restore.

**Read, not reproduced.** A second restore may use a backup that has no record of the other tenant's time with the address. The store then cannot see it, and only the gateways that saw that time keep the two apart.
