# V3. A restore erased a network's sharing, and its guest's address went to the owner

- **Found by:** an outside test of the fixes to released addresses.
- **How it showed:** a host that heard no relay gave the erased guest's VM the datagrams for the owner's new one.
- **Cause:** [S4](S4-reuse-after-a-restore.md) guarded only the networks that the backup had as shared.
- **Fix:** an erased port is a deleted port. After its switch, a restore reads the old epoch, and saves a release for all that its ports and balancers had and the backup lacks (`writer/erased.rs`). It carries over the releases that were pending, and counts a port that has moved. A floating IP passes over a released address that has no claim.
- **Test:** `a_restore_that_erases_a_networks_sharing_gives_no_erased_guests_address_away`, the three after it, and the case V3.
- **Cost:** a restore reads the store once more. Until it has saved those keys, the store counts as lost.

Comparing before the switch would not do: with `--replace`, tenants write until that moment. Nor would an API server's last view, which may be stale or gone.

## What is left

A store that was wiped or has gone back has no old epoch to read. Take two histories from one backup. In one, nothing happens. In the other, a network is shared, and a guest gets an address on a host.
The store is then lost, and that host is cut off. All that can be reached holds the same bytes in both. So only refusing every new port on every network is safe,
and [the promises](../../../tests/contract/PROMISES.md) demand that VMs boot beside such a host.

So in that case the networks that the backup shares take no port, no network takes a guest's, and all others draw from the top of their pools. Forgotten ports drew from the bottom.
An address that is asked for by name, or drawn from a pool that was nearly full, can still be a forgotten guest's. `a_wiped_store_gives_no_forgotten_guests_address_away` expects that to fail.
