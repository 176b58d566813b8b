# S4. After a restore, a VLAN or an address went to another project too soon

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** a host that heard no relay still had the erased owner's VM, which got the new owner's packets.
- **Cause:** an epoch waited for gateways alone. The restored store has no trace of what was erased.
- **Fix:** until every host has applied the epoch or is retired, no segment is given out, and shared, external and bridged networks take no new port. A key in the store carries that wait over restarts.
- **Test:** `after_a_restore_a_shared_network_takes_no_port_until_every_host_has_caught_up`.
- **Cost:** after a restore, one dead host stops new VMs on those networks until it is retired.

[V3](V3-restore-erases-sharing.md) and [V7](V7-new-ports-wait-after-a-restore.md) have since replaced this wait, but for a store that has lost changes.
