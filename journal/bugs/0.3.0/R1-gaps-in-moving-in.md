# R1: gaps in moving in (open)

**Found by** an outside test of the connectors. [The known issues](../../../docs/known-issues.md#gaps-in-moving-in) say how it shows.

**Cause,** by reading. A gateway turns every packet for the public range round, and drops every packet from it, whether that address has been switched or not.

**Fix.** None has been tried yet.

**Test.** The case R1, which is expected to fail.
