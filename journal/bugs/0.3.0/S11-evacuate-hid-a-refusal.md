# S11: `evacuate` never moved a provider network's port, and hid why

**Found by** an outside test of the operator's tools.

**How it showed.** Each run picked the same host, and reported a 404.

**Cause.** It took any 409 for a move that it had prepared before.

**Fix.** It reads the port's bindings. Without a prepared one it tries the next host, and in the end gives the API's own reason.

**Test.** `an_evacuation_passes_over_a_host_without_the_physical_network_or_says_so`, and the case S11.
