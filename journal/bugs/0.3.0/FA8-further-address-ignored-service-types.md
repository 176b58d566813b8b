# FA8. A router's further addresses ignored `service_types`

- **Found by** an outside test of the fix for [EB12](EB12-name-servers-address-was-drawn.md).
- **Seen:** they came from a subnet that was kept for floating IPs.
- **Cause:** only a router's first address asked.
- **Fix:** they come from the subnets that are open to routers, or from that of the first.
- **Test:** the case FA8.
- **Cost:** a router stops growing once those are full. It keeps the addresses that it has.
