# G13: one address pair made a project a holder of every public address

**Found by** an outside test of the guests' services.

**How it showed.** `whois` named a project with the pair `0.0.0.0/0` on a private provider network for another's floating IP.

**Cause.** It listed every logged prefix that has the address.

**Fix.** A pair is left out if the gateways carried that address in the window. That is decided when asked, so older logs answer rightly too.
Cutting a pair down to its network's subnets was rejected: a routed prefix behind a port is just what an abuse report would name.

**Test.** `a_wide_pair_holds_no_address_that_the_gateways_carry`, and the case G13.
