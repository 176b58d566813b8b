# A11. A new SLAAC subnet ignores its `service_types`

- **Found by:** an outside test of the API.
- **How it showed:** Older ports of any `device_owner` got an address on it.
- **Cause:** `join_automatic` did not ask `rank_for`.
- **Fix:** It asks. The pass cannot: a port may keep an address whose subnet gets its types later.
- **Test:** `a_new_automatic_subnet_serves_only_its_service_types`.
- **Cost:** None.
