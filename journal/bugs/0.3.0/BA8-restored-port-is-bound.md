# BA8. A restored port got a VM while its address led to another project

- **Found by:** an outside test of the fix for [V3](V3-restore-erases-sharing.md).
- **How it showed:** the port turned `ACTIVE`, and a stale host gave its datagrams to green's VM.
- **Cause:** only an address that was new to a port was checked against the releases.
- **Fix:** so is an unbound port that is about to be bound, or to become a subport.
- **Test:** `a_restored_port_is_not_bound_while_a_host_delivers_its_address_to_another_project`, `a_restored_port_becomes_no_subport_while_a_host_delivers_its_address_to_another_project`, and the case BA8.
- **Cost:** that port waits for that host.

## A port that the backup has as bound (open)

**Proof.** Sender and receiver are both on the stale host. If that is cut off, it has the same bytes as in an outage of the store, in which it must go on delivering that address to green.
Nothing that other nodes do changes where those packets go. They could only cut red's VM off as well, which helps nobody, or leave its port out, which breaks the promise that a restore brings back exactly its backup.
An unbound port differs: there a request asks for a new VM, and can be refused.

A host that hears other agents could learn of the new epoch from their packets, and stop all traffic between projects. That was weighed and not built: it would cut a shared network's VMs off after every restore that their host misses.
The case BA8b is expected to fail.
