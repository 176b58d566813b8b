# A second next hop kills half of a route's connections

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 23 of 40 open TCP connections carried nothing.
- **Cause:** an open connection tried the first router's shorter routes, but not the other next hops of the same one.
- **Fix:** `find_path` tries those too. A next hop on no connected subnet also hid its siblings from its share of addresses, and no longer does.
- **Test:** `a_second_next_hop_cuts_no_connection_by_the_first`, and the model in `tables/path_tests.rs`.
- **Cost:** such a connection's packets try up to 256 next hops.
