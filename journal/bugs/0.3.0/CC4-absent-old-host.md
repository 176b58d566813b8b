# CC4. An upgrade from 0.2.0 ended without an old host that was down

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a load balancer got 201. When that host returned, it dropped all of the tenant's packets. The other way round, a restore brought back an upgrade that was over.
- **Cause:** [the record of an upgrade](P9-feature-during-upgrade.md) did not list a host that an old API server had enrolled after a rollback. And without a record, an absent host was taken for one of 0.3.0.
- **Fix:** while an upgrade is under way, its record names the last agent, and later ones count as old. Without a record, an absent host is of 0.2.0, unless a process of 0.3.0 is connected or the store has one of that release's features. A restore over an open store keeps that store's record.
- **Test:** `a_host_that_joins_during_an_upgrade_is_taken_to_be_old`, `an_earlier_releases_host_that_is_down_throughout_is_taken_to_be_old`, and the cases CC4a to CC4c.
- **Cost:** a cloud of 0.3.0 that uses none of those features, and restarts all at once, gets none until its dead hosts are back or retired.

To take every absent host for one of 0.2.0 would have refused features that are in use. A rollback that puts the API servers back before any agent, against the guide, still leaves a record which says that all are new.
