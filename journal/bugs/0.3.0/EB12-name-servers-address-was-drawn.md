# EB12. A name server's address was drawn for another project

- **Found by** an outside test of the clients.
- **Seen:** the owner's name server on a shared network was deleted, a guest project's next port got its address, and the owner's VMs took that one's answers.
  It was listed by another subnet (EB12a), by a port's DHCP option (EB12b), or by an external subnet (EB12c).
- **Cause:** [D2](D2-address-that-a-route-names.md)'s check read only the address's own subnet, and public addresses are drawn by their claims, which did not ask.
- **Fix:** an index has each address that a subnet or a DHCP option tells guests of. Both ways of drawing pass over those.
- **Test:** `no_guest_is_given_an_address_that_another_subnet_or_the_owners_dhcp_option_names`, `no_project_is_given_the_public_address_of_a_name_server`, and the cases.
- **Cost:** such an address is also passed over where the subnet that lists it means another network's.
- **Left:** [a guest project's options](FA6-dhcp-options-kept-a-pool-from-others.md) do not count.
