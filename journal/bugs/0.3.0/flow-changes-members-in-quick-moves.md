# A UDP flow changed members while its client moved (open)

- **Found by** the simulator's seed 7000024000208, at a0f4608b. It fails at 40f59d4d too.
- **Seen:** a VM called a load balancer, and was that flow's member itself. It moved three times in 0.4 s, and the underlay began to lose packets. Half a second later, another member had the flow.
- **Cause:** not traced. No fix was attempted.
- **Test:** `a_member_that_calls_its_own_balancer_keeps_its_flow_through_quick_moves` is expected to fail.
