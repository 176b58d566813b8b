# B4-5. An imported public VIP reached no member, and the import listed no loss

- **Found by:** an outside test of this release's fixes.
- **How it showed:** the members' group admitted their subnet and the VIP. The import succeeded, and the VIP then answered 503.
- **Cause:** [the import now takes such a balancer](OP10-import-of-a-public-vip.md), but judged its members' rules for the VIP. They see an address of 100.127.0.0/16.
- **Fix:** it judges them for an address of that range.
- **Test:** the case B4-5.
