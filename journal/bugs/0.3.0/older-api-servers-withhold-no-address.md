# During an upgrade, older API servers withhold no address (open)

- **Found by** [K11's fix](K11-address-on-a-stale-host.md), which left it open.
- **Cause:** the deletion of a port must leave a record, and the next allocation must heed it. Released servers do neither.
- **No fix is possible** in this release. If one older server does both writes, no newer API server has a part in either, and the store, which runs none of the API's code, holds the same bytes as before the upgrade.
  A newer server could only shut the older ones out of the store, which would end the rolling upgrade and its rollback. The gap closes with the last older server.
- **Test:** the case K11b.
