# WL6, RP1, RP6, RP10. Checks borrowed the pool's options

- **Found by** an outside test of web load balancers, and an outside test that played other operators' reports.
- **Seen:** sound members were `ERROR`. A check at a plain `monitor_port` got the pool's PROXY header or TLS. An HTTPS check offered HTTP/2 without a host, and named no server.
- **Cause:** all of a pool's servers had the same options for checks, taken from those for requests.
- **Fix:** `config/checks.rs` decides them for each member. A check offers HTTP/2 only if the pool has nothing else, and sends its `domain_name` as the SNI.
- **Test:** `a_check_at_a_monitor_port_has_neither_the_pools_proxy_header_nor_its_tls`, and `an_https_check_names_its_domain_and_offers_no_http2`.
- **Cost:** a `monitor_port` that needs the PROXY header now fails, and so does one that needs TLS under an `HTTP` monitor, as in Octavia.

The first version sent the SNI always. HAProxy then demands a certificate for that name, which failed an existing test, and would have put working members out at the upgrade. So a pool with an authority still sends none, as in Octavia.
