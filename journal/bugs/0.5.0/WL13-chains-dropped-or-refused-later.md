# WL13, XD3, XD4, SV10. The API and HAProxy judged certificates apart

- **Found by** an outside test of web load balancers, and an outside test against other software's documents.
- **Seen:** intermediates in PKCS #7 or DER, and a cross-signed root, were dropped without a word. A chain with SHA-1 or a short key was admitted, and put the load balancer into `ERROR`. So did a list with only DHE. A write waited 20 s for Barbican.
- **Cause:** the API skipped whatever was no `CERTIFICATE` block, took one chain of a bundle, and checked only the leaf's key. HAProxy had no parameters for DHE.
- **Fix:** `barbican/chains.rs` reads each form, and keeps every certificate above the leaf. A request is refused for intermediates that cannot be read, or a weak chain. A secret that is in use is not judged again. A write waits 4 s.
- **Test:** `a_chain_is_served_whole_in_any_form_or_is_refused`, and `a_cipher_with_dhe_is_spoken_but_not_preferred`. The wait has no test of its own.
- **Cost:** a request that names dozens of new secrets at a slow Barbican can get 503, and must be repeated. ECDHE is preferred whatever the order of the list.
