# EA2: a member streamed to a client that had lost its route

**Found by** an outside test of the core.

**How it showed.** The client's host heard no relay. Its subnet was taken off the router, the router was set down, or its address was removed. The member's host had that change, and went on passing the member's packets to the client.

**Cause.** The member's host checked the client's route and address only for the client's own packets. A direct flow's replies are routed, but a member's go straight to the client's port.

**Fix.** Once a permission has gone, the verdict on a member's flow includes the client's way to the VIP and its address. A host that has yet to hear of the client passes that, as for a direct flow.

**Tests.** `a_member_sends_a_stale_client_nothing_once_that_has_lost_its_route_or_its_address`, and the cases EA2a to EA2c. `a_connection_goes_on_once_its_client_has_its_route_again` is a control.
