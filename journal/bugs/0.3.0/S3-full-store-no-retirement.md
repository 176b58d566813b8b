# S3. A full store refused `retire --force`

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** a stolen host stayed in service. `remove_subports` was refused too.
- **Cause:** only Neutron's `DELETE`, or a write that shrank its tenant, counted as freeing room.
- **Fix:** that of [S1](S1-full-store-no-nat.md), with the fleet's upkeep on the list. The `remove_` actions count as deletions.
- **Test:** `a_full_store_retires_a_host`.
- **Cost:** none.
