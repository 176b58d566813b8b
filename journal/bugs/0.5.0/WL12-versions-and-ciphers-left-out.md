# WL12. TLS took what the tenant had left out

- **Found by** an outside test of web load balancers.
- **Seen:** with only a suite of TLS 1.3 in `tls_ciphers`, `AES128-SHA` was taken. `tls_versions` of 1.1 and 1.3 admitted 1.2.
- **Cause:** an empty list of ciphers means OpenSSL's default, and HAProxy takes only a lowest and a highest version.
- **Fix:** `Tls::spoken_versions` leaves out a version without a cipher, and those below a gap, for listeners and pools alike. The API refuses a gap, and a list that leaves no version. A stored list of that last kind gets strong defaults, since the alternative is an outage.
- **Test:** `no_version_or_cipher_is_spoken_that_was_left_out`, and two refusals in the neutron crate's `web_balancers.rs`.

The first version also turned TLS 1.3 off for a list without one of its suites. An outside test showed that the upgrade then broke running pools, whose lists work so in Octavia. Those keep its three strong suites.
