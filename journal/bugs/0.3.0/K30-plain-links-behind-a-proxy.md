# K30: links behind a TLS proxy sent tokens in plain text

**Found by** a review of the documents.

**How it showed.** Behind a proxy that ends TLS and sends no `X-Forwarded-Proto`, the list of versions, the catalog and `next` links began with `http://`.

**Cause.** With `--no-tls`, a request that said nothing counted as plain.

**Fix.** It counts as secure, unless it names the very address and port that it came to, and shows no sign of a proxy. Demanding `--public-url` with `--no-tls` was rejected: every working set-up would then fail to start.

**Test.** `a_link_is_plain_only_for_a_client_that_has_called_the_server_itself`. `every_link_is_the_url_that_the_client_used` had expected the plain link.

**Cost.** Plain HTTP under a name, or behind NAT, needs `--public-url`. A proxy that rewrites `Host` to its backend's address, speaks HTTP/1.1 and adds no header sends the same bytes as a direct client, and its links name the backend.
