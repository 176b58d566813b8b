# K2: a UDP flow changed members at a gateway that had missed its report

**Found by** the project's own review, and an outside review of the simulator's excuses.

**How it showed.** After an edit of the pool, a socket went on at another member. The simulator's excuse hid that in 26 of 1,300 seeds.

**Cause.** A gateway took a flow that was not in its cache for new, and any member took it.

**Fix.** [Claims](../../udp-claims.md), which has the cost. The second member's host now learns of the first from the gateway that did hear it.

**Test.** `a_gateway_that_has_missed_a_report_gives_that_flow_no_other_member`, `two_gateways_that_pick_differently_at_once_reach_one_member`, and the simulator without that excuse.
The first test used to lose every state message, under which no flow opens now. It loses those to one gateway.
