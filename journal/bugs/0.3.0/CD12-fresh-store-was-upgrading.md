# CD12. A store that started afresh took a dead host for one of 0.2.0

- **Found by:** an outside test of the fix for [CC4](CC4-absent-old-host.md).
- **How it showed:** load balancers got 409 `UpgradeInProgress`, and `restore` refused to run.
- **Cause:** only `init` wrote the record of an upgrade, and a store without one was now taken for 0.2.0's.
- **Fix:** an epoch that begins in an empty store from a fleet file gets a record of format 3, unless its backup has one.
- **Test:** the case CD12.
- **Cost:** none. `status` still lists that host under `UPGRADING`, since it may run 0.3.0.
