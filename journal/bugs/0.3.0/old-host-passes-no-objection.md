# A deleted rule admitted a neighbour's call after a move to a stale host

- **Found by** the simulator's seed 9000023000882, at a81af016. It fails at 40f59d4d too.
- **Seen:** a VM had moved to a host that lacked a rule's deletion. A VM on its old host, which had the deletion, opened a connection by that rule.
- **Cause:** a host made no objection for a port that is bound to itself, since it judges that port anyway. But it passes such a packet on if the guest has left.
- **Fix:** it makes one for every port.
- **Cost:** one more verdict for each new flow between two VMs of one host. It was not measured by itself.
- **Test:** `a_stale_new_host_gets_the_objection_to_a_call_from_its_guests_old_host`.
