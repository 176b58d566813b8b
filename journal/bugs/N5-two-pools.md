# N5: with two public subnets, gateways watched the wrong route

**How it showed.** Removing the route of an unused subnet withdrew every gateway. Losing that of a used one withdrew none, and half of the flows were dead.

**Cause.** Only the lowest public address was checked.

**Fix.** Every prefix of every pool is checked, and [routed again](O6-pool-loops.md) where that is safe. Only pools in which a VM has something count. A gateway withdraws if none of
those is routed, and otherwise if it lacks one while another gateway is better off.

**Test.** `a_gateway_is_judged_on_the_pools_that_are_in_use`.

**Cost.** Up to 128 more route lookups in each round of the check, off the packet thread.
