# WL4, WL16, KN57, WL3. A retired HAProxy decided by its old config

- **Found by** an outside test of web load balancers.
- **Seen:** after a listener's authority was replaced, an HTTP/2 client that ignored GOAWAY was served for as long as it liked (WL4). An idle connection got the old HSTS header (WL16). It got 503 once certificates were demanded (KN57), once its listener no longer read HTTP, and in a drain (WL3).
- **Cause:** a listener with certificates had no handover, since HAProxy cannot pass a certificate on. The others handed over to a socket that the new config could lack.
- **Fix:** every request to a retired process is handed to the newest. With a certificate it goes by a second inner socket, and headers carry what the certificate says and the names of the secrets that verified it. The newest process takes it only if those are still its own, and it has been told each field that it reads. Otherwise the client gets no answer, and connects again. Every listener binds its inner socket. A draining proxy keeps its config, and only gets a later version than the others, which needs no new field.
- **Test:** `a_kept_connection_with_a_certificate_is_judged_by_the_newest_config`, `an_idle_connection_is_served_once_certificates_are_optional_and_refused_once_they_are_required`, `an_idle_connection_is_served_after_its_listener_has_stopped_reading_http`, and `an_unmarked_host_keeps_its_proxy_until_its_successor_serves`.
- **Cost:** a request that is closed needs its client's retry. An edit during a drain reloads the draining proxy twice.

The first plan was to let a retired process serve a certificate for 20 s. That admits a revoked client after `ACTIVE`, and resets sound HTTP/2 streams afterwards, so it was not built.
A WebSocket is one request, and outlasts a revocation as it does any edit.

An outside test found that a process which retired while a request was being handed to it passed that on as anonymous. It now passes it on untouched. The headers that carry a certificate count against HAProxy's limits, so a request within nine headers of those gets 400 when it is handed over.
