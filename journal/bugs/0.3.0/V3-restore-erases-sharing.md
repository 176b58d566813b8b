# V3. A restore erased a network's sharing, and its guest's address went to the owner

- **Found by:** an outside test of the fixes to released addresses.
- **How it showed:** a host that heard no relay gave the erased guest's VM the datagrams for the owner's new one.
- **Cause:** [S4](S4-reuse-after-a-restore.md) guarded only the networks that the backup had as shared.
- **Fix:** an erased port is a deleted port. After its switch, a restore reads the old epoch, and saves a release for all that its ports and balancers had and the backup lacks (`writer/erased.rs`). It carries over the releases that were pending, and counts a port that has moved. A floating IP passes over a released address that has no claim.
- **Test:** `a_restore_that_erases_a_networks_sharing_gives_no_erased_guests_address_away`, the three after it, and the case V3.
- **Cost:** a restore reads the store once more. Until it has saved those keys, the store counts as lost.

Comparing before the switch would not do: with `--replace`, tenants write until that moment. Nor would an API server's last view, which may be stale or gone.

## After a lost store

A store that was wiped or has gone back has no old epoch to read. Take two histories from one backup. In one, nothing happens. In the other, a network is shared, and a guest gets an address on a host.
The store is then lost, and that host is cut off. All that can be reached may hold the same bytes in both. So no address of a network that the backup has is known to be safe.

- **Fix:** until each host has the epoch or is retired, those networks give out no address or MAC, and their unbound ports get no VM. No floating IP is made either. Bound ports still move, and a private network of the new epoch works as ever. `meshgate status` names the hosts.
- **Test:** `a_wiped_store_gives_no_forgotten_guests_address_away`, the one after it, and the case V3b.
- **Cost:** after a lost store, one dead host stops new VMs on all older networks until the operator retires it. Each such request waits 3 s for its 409.

| option | why not |
|---|---|
| Draw from the top of the pools, as in 36fdad74 | An address that was asked for by name, or came from a small or full pool, still leaked. |
| The same, but refuse named addresses and small pools | A forgotten guest may have had any address by name. It keeps the leak, and adds two rules. |
| Stop only the tenants that the backup has on a silent host | The sender may have moved there since. |
| Ask relays, gateways and other hosts what was shared | None is known to have heard as much as the silent host, unless each sharing first waits for them. |
| Keep some addresses of each pool from guests for ever | Shared pools could no longer be filled. |
