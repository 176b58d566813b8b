# BA8. A restored port got a VM while its address led to another project

- **Found by:** an outside test of the fix for [V3](V3-restore-erases-sharing.md).
- **How it showed:** the port turned `ACTIVE`, and a stale host gave its datagrams to green's VM.
- **Cause:** only an address that was new to a port was checked against the releases.
- **Fix:** so is an unbound port that is about to be bound.
- **Test:** `a_restored_port_is_not_bound_while_a_host_delivers_its_address_to_another_project`, and the case BA8.
- **Cost:** that port waits for that host.

A port that the backup has as bound is not refused anything, since its VM may run and must be able to move. The stale host's own VMs still reach green at that address, and no word can reach that host.
