# CC1: a trace went by a gateway that carries nothing

- **Found by** an outside test of the operator's tools.
- **Seen:** One of two gateways was out of service. Every trace from the outside ended there as a drop, while all packets arrived.
- **Cause:** The API server asked the first connected gateway, or the one that an idle host had yet to probe.
- **Fix:** If a gateway is silent or out of service, the server asks the others, and takes the first that serves.
- **Test:** `a_trace_goes_by_a_gateway_that_serves`, and the case CC1.
