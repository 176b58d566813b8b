# EB16. A filter on a fraction matched every fraction

- **Found by** an outside test of the clients.
- **Seen:** `http_version=1.1` found the monitors of 1.0 too.
- **Cause:** both sides were read as integers, and two failures counted as equal.
- **Fix:** they are read as numbers.
- **Test:** `a_filter_reads_a_fraction`, and the case EB16a.
