# A2: a member takes any Internet address from every tenant

**How it showed.** A member of the project that owned an external network added a subnet to it, and got another tenant's
DNS queries to that address.

**Cause.** Only `router:external` itself asked for an admin.

**Fix.** Only an admin adds a subnet to an external network, and one check covers every other write to such a network or
its subnets. The first try left members able to delete the network, with its subnets, and to rename it. The other writes
were read for the same mistake: bindings, quotas and addresses outside the pools ask for an admin already, and the rest
stay inside their tenant.

**Test.** `only_an_admin_chooses_the_addresses_of_an_external_network`.

**Cost.** Stricter than Neutron, where the owner may rename it.
