# A public subnet's `gateway_ip` could take a tenant's address

- **Found by** an outside test that played other tests' leads.
- **Seen:** an admin set it to a floating IP's address, or a VM's, and got 200. That VM lost its neighbours on the public network, or the outside.
- **Cause:** the update checked only the old gateway, and the uplink takes the new one without a claim.
- **Fix:** it gets 409 if a port, a router or a floating IP has that address, under the guard that a subnet's deletion uses. That covers IPv6 too.
- **Tests:** `a_public_subnets_gateway_takes_no_address_that_is_in_use`, and the review's cases LD9a and LD9b.
- **Cost:** none. A store that has such a subnet is not mended, since only the admin knows the right gateway.
