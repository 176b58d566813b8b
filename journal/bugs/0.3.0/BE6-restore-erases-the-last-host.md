# BE6, BE7 and BE8. A restore erased the last host

- **Found by** an outside test of the fix for [K41](K41-restore-erases-the-last-host.md).
- **Seen:** the store went back to before a move, the guest moved again, and its TCP through NAT ended.
- **Cause:** the erased host announced its table only if it had met the guest (BE8) and knew of no later binding (BE7). And if the restore took its last VM of the tenant, it heard of neither the new epoch nor the port's next host (BE6).
- **Fix:** a restore reads the live store, and gives each port the hosts that it has had since (`writer/erased.rs`). Those keep the tenant, and the next host asks them, also after their agents' restart. A host that no config names announces any table that it has.
- **Test:** `a_guest_that_goes_to_a_third_host_after_a_restore_keeps_its_connections`, `a_restored_port_names_the_hosts_that_it_has_had_since_the_backup`, and the cases BE6a, BE6b, BE7, BE7b, BE8 and BE8b.
- **Cost:** those hosts follow that tenant for as long as the port lives.

Those hosts are not entered among the port's earlier bindings, whose order says which host to freeze.

## A lost store

A lost store cannot name the erased host, and nor can a live one if the move comes while the command runs. If that host has no other VM of the tenant, it is no longer sent the tenant, and the restore rotates the keys.

- **Fix:** an API server keeps the latest store that it has seen until an epoch begins, and then gives each port the hosts that it lacks (`writer/follow/last_hosts.rs`).
- **Test:** `a_server_that_outlives_the_store_names_the_hosts_that_a_port_has_had_since_the_backup`, and the case BE6d.
- **Cost:** while the store is empty or old, each server holds the last one in memory too.

## The API servers restart too (open)

That fix was built for the case BE6c, and failed it: there the servers restart with the store. Saving every move in their state files would not help either, if they share the store's disks.

Only the host then knows. It could ask to be entered, but nothing in the backup tells it from a stolen host that names any port, and it would be given that tenant's keys.
Its receipt for those keys shows only that it once had the tenant, and to go by that would undo the rotation for a thief. So its connections end, unless the operator binds the port there first. The case BE6c is expected to fail.
