# A host that lacks a new route sends round the firewall

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 10 s after a route to a middlebox was added, a host that heard no relay still opened flows straight to the server and the outside.
- **Cause:** only a lost route counted as taking something away.
- **Fix:** any change of a router's routes or interfaces counts.
- **Test:** `no_new_flow_goes_round_a_route_that_its_host_lacks`.
- **Cost:** none.

The datapath's tests could not see it, since their hosts took every change for one that takes away. They now get what a relay would compute.
