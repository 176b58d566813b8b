# D2, X2. The API gave a route's next hop to another project

- **Found by:** a review of the causes of other bugs, and a test of its leads.
- **How it showed:** a guest project's next port got a deleted next hop's address, and the owner's packets.
- **Cause:** the allocator took any address without a port.
- **Fix:** `neutron/resources/ports/reserved.rs` says who else uses a free address: a route, a pair, a claim, a host route or a DNS server.
- **Test:** `no_guest_is_given_an_address_that_the_owners_route_pair_or_subnet_names`.
- **Cost:** none.

At first such an address was refused by name too. An outside test showed that this breaks plain use that Neutron allows, such as making a virtual IP's port again. Hosts guard that case.
