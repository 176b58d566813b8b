# G6: a proxy stayed with the one server that could not reach Nova

**Found by** an outside test of the guests' services.

**How it showed.** 12 of 12 requests got 502 for 75 s.

**Cause.** Any status but 421 made that server the preferred one.

**Fix.** A failure to connect to Nova, and a refused signature, get [the same mark](G5-stale-server-denied-metadata.md). After any other 502 or 504, the next request goes to the next server.

**Test.** `a_request_leaves_a_server_that_cannot_serve_it_unless_it_may_have_had_an_effect`, and the case G6.
