# C7. Terraform replaces a rule for one IPv6 address at every run

- **Found by:** an outside test with real clients.
- **How it showed:** `2001:db8::7` read back with `/128`.
- **Cause:** Only an IPv4 address was kept bare.
- **Fix:** Both are, and the filter finds either spelling.
- **Test:** `a_rule_for_one_ipv6_address_reads_back_as_written`.
- **Cost:** None.
