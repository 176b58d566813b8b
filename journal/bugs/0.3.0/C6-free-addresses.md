# C6. A full dual-stack network is listed as nearly empty

- **Found by:** an outside test with real clients.
- **How it showed:** `--ip-version 4` counted the IPv6 subnet too.
- **Cause:** The filter chose only among networks.
- **Fix:** It chooses the subnets before they are added up.
- **Test:** `free_addresses_are_counted_for_the_ip_version_that_is_asked_for`.
- **Cost:** None.
