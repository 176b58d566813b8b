# K17. A move and its host's retirement both succeed (also X14)

- **Found by:** the documents, and then an outside test.
- **How it showed:** The port was left on a retired host, without `force`.
- **Cause:** The binding guarded the fleet, but the retirement counted ports without a guard.
- **Fix:** A write that brings a port to a host changes that host's key, and the retirement guards it. One key for all hosts would let a busy cloud starve a retirement.
- **Test:** `a_binding_and_its_hosts_retirement_never_both_succeed`.
- **Cost:** One more small key in each transaction, for each host that it brings a port to. The store keeps one for each host that has had a port.
