# G17: a guest's POST reached Nova twice

**Found by** an outside test of the guests' services.

**How it showed.** An API server died while Nova saved a password. The guest got 409 for a password that was saved.

**Cause.** The proxy repeated any method after any error.

**Fix.** A POST or a PUT is repeated only if it has surely had no effect. Otherwise the guest gets 503, which says so.

**Test.** `a_request_leaves_a_server_that_cannot_serve_it_unless_it_may_have_had_an_effect`, and the case G17.
