# Q5. An API server that heard no relay called off a finished move

- **Found by:** a second outside test of the API.
- **How it showed:** the guest had no network. That server also shows every agent as dead and every port as `DOWN`, and stays healthy.
- **Cause:** it took its own deafness for the absence of the new host.
- **Fix:** without a linked relay, a move's whereabouts are unknown.
- **Test:** `a_server_that_hears_no_relay_calls_off_no_move`.
- **Cost:** none.

The reads and `/healthz` are as they were. Such a server cannot tell its own cut from the death of all relays, in which the API must go on, and Neutron has no status for unknown.
