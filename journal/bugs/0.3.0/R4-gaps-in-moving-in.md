# R4: gaps in moving in (open)

**Found by** an outside test of the connectors. [The known issues](../../../docs/known-issues.md#gaps-in-moving-in) say how it shows.

**Cause,** by reading. OVN's leases route the metadata address by Neutron's metadata port, for which nobody answers ARP.

**Fix.** None has been tried yet.

**Test.** The case R4, which is expected to fail.
