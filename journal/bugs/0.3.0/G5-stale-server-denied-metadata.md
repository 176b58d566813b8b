# G5: a server that was cut off denied a guest its metadata

**Found by** an outside test of the guests' services.

**How it showed.** After a port got a new address, 91 of 91 requests got 404, although the other server was well.

**Cause.** A refusal that came from the server's own copy of the store was final.

**Fix.** The server marks each refusal that may be its own fault. The proxy asks the others, and passes it on only if none does better. Nova's own 404s carry no mark, so they cost no second call.

**Test.** `a_request_leaves_a_server_that_cannot_serve_it_unless_it_may_have_had_an_effect`, and the case G5.
