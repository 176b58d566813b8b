# CA6. A member got packets from a deleted balancer's VIP

- **Found by** an outside test of load balancers.
- **Seen:** A floating IP moved to a second balancer with the same member. An open flow went on from the first VIP, which the member's rules no longer admitted and a VM then had.
- **Cause:** The rules were judged for the present VIP, and nothing compared the flow's source with that.
- **Fix:** `has_right_source` does. TCP connections end with such a move, and datagrams open a new flow.
- **Test:** `a_floating_ips_next_balancer_brings_a_member_nothing_from_the_last_ones_vip`, and the case CA6.
