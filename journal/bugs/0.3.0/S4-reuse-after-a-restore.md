# S4. After a restore, a VLAN or an address went to another project too soon

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** a host that heard no relay still had the erased owner's VM, which got the new owner's packets.
- **Cause:** an epoch waited for gateways alone. The restored store has no trace of what was erased.
- **Fix:** until every host has applied the epoch or is retired, no segment is given out, and shared, external and bridged networks take no new port. A key in the store carries that wait over restarts.
- **Test:** `after_a_restore_a_shared_network_takes_no_port_until_every_host_has_caught_up`.
- **Cost:** after a restore, one dead host stops new VMs on those networks until it is retired.

A floating IP can still get the address of an erased port on an external network, once the quarantine is over.
So can the owner of a network whose sharing the restore has erased. To close that, every network would have to wait for every host, and the promise checker demands that VMs boot after a restore beside a host that is cut off.
A forced start brings the same wait, since the store cannot tell that it has lost nothing.
