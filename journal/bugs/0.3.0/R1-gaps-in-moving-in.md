# R1: gaps in moving in (open)

**Found by** an outside test of the connectors. [The known issues](../../../docs/known-issues.md#gaps-in-moving-in) say how it shows.

**Cause,** by reading. A gateway turns every packet for the public range round, and drops every packet from it, whether that address has been switched or not.

**Fix.** None was attempted. Gateways would have to know which addresses are still Neutron's, and nothing in the store records a switch-over. Passing every address without a running VM would let the outside forge it.

**Test.** The case R1, which is expected to fail.
