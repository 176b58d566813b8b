# CF7. A UDP socket was shut out once its way through a middlebox had changed

- **Found by** an outside test of the fix to Q3b.
- **Seen:** Under `ovn`, after the route was removed, every datagram was dropped as `tuple_taken`.
- **Cause:** The old flow, whose peer was the middlebox, had the member's tuple, and the member's keepalives renewed it.
- **Fix:** A flow that comes by the floating IP's present way replaces it.
- **Test:** `a_balancers_floating_ip_leads_to_the_middlebox_that_a_route_names`, and the case CF7.
