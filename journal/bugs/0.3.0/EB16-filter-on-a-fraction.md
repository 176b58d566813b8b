# EB16. Filters on a fraction and on a name with capitals

- **Found by** an outside test of the clients.
- **Seen:** `http_version=1.1` found the monitors of 1.0 too. A port that was given the `dns_name` `DB` was not found by that.
- **Cause:** both numbers were read as integers, and two failures counted as equal. A name is stored in lower case, and the filter's was not lowered.
- **Fix:** a filter reads both as a body does.
- **Test:** `a_filter_reads_a_fraction`, `a_filter_finds_a_dns_name_as_it_was_given`, and the cases EB16a and EB16b.
