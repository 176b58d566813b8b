# R4: a guest from OVN had no metadata

**Found by** an outside test of the connectors.

**How it showed.** A switched guest reached no metadata until its next lease.

**Cause.** OVN's leases route the metadata address by Neutron's metadata port, for which nobody answered ARP.

**Fix.** The import notes that address in the subnet, and a host with a proxy answers for it while no VM has it. That holds on a provider network too, where Neutron had kept the address from physical machines.
The next import mends a subnet that an earlier one has brought.

**Test.** The case R4.
