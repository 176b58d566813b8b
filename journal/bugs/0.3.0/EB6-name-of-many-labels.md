# EB6. A name of nine labels did not resolve

- **Found by** an outside test of the clients.
- **Seen:** the API took the `dns_name`, and its `fqdn` was NXDOMAIN.
- **Cause:** to bound a lookup's work, only the first eight dots were tried as the start of the domain.
- **Fix:** the last eight are tried too. What is left, over eight labels in both the name and the domain, is a stated limit in dns.md.
- **Test:** `a_name_of_many_labels_is_found_in_its_domain`, and the case EB6.
