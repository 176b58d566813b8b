# A8. A `public_address` quota that was set does not stop an admin

- **Found by:** an outside test of the API.
- **How it showed:** Nova's account made five public ports under a limit of two.
- **Cause:** Three places gave an admin no limit of addresses or bytes.
- **Fix:** A number that was set binds there too. The first attempt also refused the PUT that raised `store_mib`.
- **Test:** `a_quota_of_public_addresses_or_bytes_that_was_set_stops_an_admin_too`.
- **Cost:** None.
