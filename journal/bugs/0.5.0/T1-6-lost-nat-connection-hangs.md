# T1-6. A connection that has lost its NAT ports hangs (open)

- **Found by:** an outside check of every promise.
- **How it showed:** `enable_snat` was off for a second. An open connection then got no answer, and no reset for 215 s.
- **Cause:** the edit releases the VM's ranges, but the flow is only cut. Each retransmission renews it, and a translated flow never counts as lost.
- **Fix:** none yet.
- **Test:** [the known issue](../../../docs/known-issues.md#a-connection-without-its-nat-ports-hangs) names it.
