# E11. Without `--octavia`, a load balancer on its user's port is dropped silently

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** The import exited with 0, and the amphora had lost its VIP.
- **Cause:** A VIP's port was known only by the names that Octavia gives its own.
- **Fix:** A port whose address an amphora has as a pair is a loss too.
- **Test:** `an_amphora_loses_its_vip_only_with_a_listed_loss`.
- **Cost:** None.
