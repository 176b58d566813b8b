# Z7 and Z8. A move from a host of 0.2.0 lost connections without source NAT

- **Found by** an outside test of upgrades, in the episodes `moves_during_upgrade` and `rolling_upgrade`.
- **Seen:** After an unprepared move, TCP to a floating IP, or between two guests, was never answered again.
- **Cause:** A regression. The last pull now replaces the flows of earlier visits. But 0.2.0 may answer with two tables, and only the later, blank one has the flows without source NAT. Taking the earlier one deleted them.
- **Fix:** An answer of 0.2.0 replaces nothing.
- **Test:** `last_release::the_private_flows_of_a_blank_table_outlast_the_table_before`, and those episodes.
