# G7: one project's pipelined requests stalled a host's proxy

**Found by** an outside test of the guests' services.

**How it showed.** Another project's names took 0.78 s in the median, and 4 of 40 got no answer.

**Cause.** The proxy refused an unknown method by itself and kept the connection. One frame holds 90 such requests, and no share counts them.

**Fix.** Each of its own refusals closes the connection, as the resolver's do.

**Test.** `pipelined_requests_end_with_the_proxys_first_refusal`, and the case G7.
