# EC10. A server that was cut off from the store traced by its old copy

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a port that was made since got 404, and a VM that had moved got `dropped: not_here`. The command asked no other server, as neither is a 503.
- **Cause:** the trace took the latest view, however stale.
- **Fix:** it takes a view that the store has confirmed, or answers 503 (`api/http/outage.rs`). The last view serves only while the server hears a relay, and all that it hears are stale too and have no more than it. A 404 or 409 from that view becomes a 503, since the server may share the smaller side of a split with its relay.
- **Rejected:** always needing the store. Traces are wanted most in an outage, and worked there.
- **Test:** the cases EC10a and EC10b. EC10c shows that a trace and a wait still work without a majority.
- **Cost:** a read of the store for each trace. In the first 3 s of an outage a trace takes up to 4.5 s more. A server that lacks the store answers 503 if it hears no relay, or if a relay got one write more than it.
