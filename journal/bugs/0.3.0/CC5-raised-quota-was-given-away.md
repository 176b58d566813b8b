# CC5. Tenants filled the room that a restore had borrowed

- **Found by:** an outside test of the operator's tools.
- **How it showed:** after a restore, a store of 32 MiB grew to 50. At the supervisors' next restart, moves got 503 for up to 30 s.
- **Cause:** the API servers went by the quota that [the restore had tripled](S10-a-restore-into-a-half-full-store.md). And etcd compares its quota with its file, which two epochs leave large.
- **Fix:** our etcd also reports the operator's quota, and the API servers and compaction go by that. A supervisor starts etcd with room above the file that it finds.
- **Test:** `a_store_that_is_over_half_full_begins_a_new_epoch`, and the case CC5.
- **Cost:** while two epochs are stored, members' writes can get 503. A file that is over the quota is no longer shrunk at a restart.
- **Rejected:** taking the quota back. That needs a defragmentation and a restart of each member, just after a restore.
