# A host's crash lost up to 5 minutes of billed traffic

- **Seen:** the counts since the API servers' last reading were gone. It was a known issue.
- **Cause:** hosts count in memory, and only the unit's stop copied that to the disk.
- **Fix:** a thread copies the table every 3 s if it has changed. The copy has the name and the meaning that 0.4.0 gives to one whose table has counted on, so the ledger needs no change and a rollback reads it too. `gaps` still names the crash, since its last seconds are lost.
- **Without the datapath's lock.** The thread reads the table's file twice, and keeps the lower of each pair of words. Counts only rise, so a torn word cannot bill too much.
- **Cost:** two reads of 640 KiB from memory, and a write of the pages in use with two syncs. Nothing waits for it, and emulated hosts skip it.
- **Test:** `a_bill_names_the_hosts_whose_counts_a_crash_or_a_forced_retirement_has_lost`, which was expected to fail.
- **What remains:** those 3 s, a host that never comes back, and a load balancer's totals, which no copy reports.
