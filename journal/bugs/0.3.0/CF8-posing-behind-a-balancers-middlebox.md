# CF8. The outside posed as the tenant by way of a balancer's middlebox

- **Found by** an outside test of [Q3b's fix](Q3-floating-ips-behind-a-middlebox.md), which had caused it.
- **Seen:** a listener admitted only a subnet of the tenant's that is not on its router. 20 of 20 datagrams from the outside with such a source reached the member.
- **Cause:** the member's host took the middlebox for an ordinary client, and the middlebox's own rules admitted everyone.
- **Fix:** what that middlebox sends from an address that the router does not lead inside is judged as the outside's.
- **Test:** `the_outside_gains_nothing_by_posing_as_the_tenant_behind_a_balancers_middlebox`, and the case CF8.
- **Cost:** a client that reaches the VIP by that middlebox from a subnet which the router does not know counts as the outside too.
