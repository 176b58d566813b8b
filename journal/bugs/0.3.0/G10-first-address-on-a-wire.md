# G10. A VM could not reach the machine at a subnet's first address

- **Found by** an outside test of guests' services.
- **Seen:** 0 of 100 datagrams arrived.
- **Cause:** The host answered ARP for its DHCP server's address.
- **Fix:** It answers for no address of a physical subnet.
- **Test:** `provider::a_physical_machine_may_have_the_first_address_of_a_subnet_without_a_gateway`.
- **Cost:** without a proxy or a machine there, a lease is renewed by broadcast.
