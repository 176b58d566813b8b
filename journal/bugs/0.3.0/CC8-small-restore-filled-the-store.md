# CC8. A small backup over a large store filled it

- **Found by:** an outside test of the operator's tools.
- **How it showed:** after a restore over a store that was 69% full, moves got 503 for up to 27 s.
- **Cause:** [the restore's estimate](S10-a-restore-into-a-half-full-store.md) left out the old epoch's tombstones and releases.
- **Fix:** a restore over a store that is more than 40% full asks for room, as a new epoch does.
- **Test:** the case CC8.
- **Cost:** each etcd then restarts once.
