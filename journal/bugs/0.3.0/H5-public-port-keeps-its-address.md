# H5. A port on an external network could not change its address

- **Found by:** testing.
- **How it showed:** A PUT of `fixed_ips` got 409, and named a floating IP that does not exist. So a repeated import held such a port's project back (H2).
- **Cause:** `require_public_targets` counted the port's own entry.
- **Fix:** It passes over an entry that leads to itself.
- **Test:** `a_port_on_an_external_network_changes_its_address_and_its_claim`, and the cases H2 and H5.
- **Cost:** None.
