# A trace said "Delivered" across a cut of the underlay

- **Found by** an outside test of the operator's tools, as a lead.
- **Seen:** two hosts could not reach each other, and `meshgate trace` said that a packet between them was delivered.
- **Cause:** a trace asks each agent by way of the relays, and so never tries the underlay.
- **Fix:** a host that has found its peer silent, as it does for `meshgate status`, ends the trace with `host_unreached`. `Delivered` says that no packet was sent.
- **Test:** `a_trace_ends_at_a_cut_of_the_underlay_that_its_host_has_found`.
- **Limits:** a host finds that out only after its VMs have sent there for 3 s, and not for a gateway. If they stop, it says so for 5 s more, although the cut may have ended.
- **Rejected:** a probe for each trace. An agent answers a query at once, and a tenant could then have hosts send each other packets outside its own limits.
