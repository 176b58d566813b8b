# C10: false break-in alarms

**How it showed.** `MeshgatePeerRefuted` fired with no thief, if a port was made, moved and deleted while a host heard no relay,
or if a stream lagged by over 10 s.

**Cause.** The host judged a peer's claim against a port that it had not reconciled, or against config that only seemed current.

**Fix.** It reconciles the port first, and refutes a claim only after a recent [echo](C2-late-batch.md).

**Test.** `a_pull_for_a_port_*` and `batches_that_lag_*`.

**Cost.** A lagging host refutes a thief later. Gateways keep the old rule.
