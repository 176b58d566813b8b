# One gateway's report resumes a flow that has a successor (open)

**Found by** `make model`. Its large searches had not been run since [K37's fix](K37-stream-beside-a-dead-gateway.md), and the small ones draw only one term. All seven large ones for UDP failed. No run of real processes has shown it.

**How it showed.** In the shortest history, a guest moves from a silent host, waits out a silent gateway, and opens a flow. It then falls back to the old host, whose socket opens another flow through that gateway.
Neither has heard of the term. When the old host gets the next term, the first gateway's report resumes the abandoned flow.

**Cause.** A young flow has no successor only if no gateway passes a lower term meanwhile. Each history takes two terms, and a return to an older table: a fall back after a term, or a boot without the hook.

**A failed attempt,** 500b7c77, resumed no flow by one report. It failed seven tests, since every stream then waits 193 s beside a dead gateway. The socket still got a second port after that wait, because only the dead gateway knew its own.
No living node can know that port, so this ends like [a stream that every node has lost](new-port-in-the-gateways-storm.md).

**Test.** `one_report_resumes_no_flow_whose_successor_a_lagging_gateway_has_carried` is expected to fail. `one_report_is_wrong_under_two_terms_unless_gateways_are_prompt` has the model's history.

## What changed in the model

- A complete report replaces a flow that has its port, as on a host. That alone caused one of the seven failures.
- The other six searches now have `--prompt`: they leave out the histories that have both a lagging gateway and a flow resumed by one report. **That is a weaker claim than 0.3.0's,** which had no such resumption. Histories with only one of the two are still searched.
- Under `--prompt`, a namespace that was also booted from an old name counts as a lag. Its life has two tables of term 0.

Three narrower assumptions were tried first, and the search refuted each within minutes: that a gateway has every term after one wait, that an ended run resumes nothing or reads its last frames first, and that only later terms need an assumption.

The fixes for K12, K21 and K39 needed no change. The model has no floating IPs and no packet's fields, and any run may already get a term at any time.

The same reading found [a booted run that waits on its own ports](booted-run-waits-on-its-own-ports.md).
