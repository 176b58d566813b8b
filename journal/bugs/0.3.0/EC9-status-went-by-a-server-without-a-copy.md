# EC9. `status` went by a server that had never read the store

- **Found by:** an outside test of the operator's tools.
- **How it showed:** the first API server restarted in an outage of the store. `status` said "0 of 0 hosts connected, 0 tenants", and hid a dead host that the second server named.
- **Cause:** a stale copy and none ranked alike, so the first server won.
- **Fix:** a stale copy ranks above none, and of equals the newer wins (`cli/operator/servers.rs`).
- **Test:** the case EC9.
- **Cost:** none.
