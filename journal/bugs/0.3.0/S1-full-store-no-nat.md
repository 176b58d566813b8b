# S1. In a store that was 60% full, a VM lost its NAT after a fault

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** its host got no term.
- **Cause:** a host's requests counted as a member's new resources.
- **Fix:** `Work::cannot_wait` lists what a full store takes: terms, claims and health among it. Further ranges have the admins' limit.
- **Test:** `a_full_store_grants_a_term`.
- **Cost:** none.
