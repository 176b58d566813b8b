# A40: datagrams by way of a filter got a second translation

**How it showed.** After [D7](D7-skipped-filter.md)'s fix, a UDP connection through a filter left by another public address and port, in four ways:

1. The VM's host lost its state, and the VM sent before the gateways had reported.
2. The route's next hop was down or not bound, and the VM's packets left by another port.
3. The filter's host had translated it, before the route came or under release 0.1.0, and then lost its state.
4. The filter's host lacked the new route, and so translated a floating IP's answers itself, for as long as they went on.

**Cause.** (1) The leg to the filter has the same tuple, and its new flow outranked the reported one. (2) A VM had a filter only while that could be reached. (3) A packet was handed back without asking whether its port may have lost a translation. (4) Only the VM's host looked at the route.

**Fix.** (1) An imported translation of datagrams replaces a flow without one. If the route has really changed, the VM's next datagram replaces it again. (2) The route alone decides. (3) Such a packet waits for the gateways, like any that would be translated there.
(4) A host that is behind takes a packet for a filter only by a route that it has.

**Test.** `filters::and_when_either_host_loses_its_state`, `a_call_keeps_its_translation_while_the_routes_next_hop_is_away`, `so_does_one_that_the_filters_host_translated_before_the_route_came`,
`a_filter_whose_host_lacks_the_route_does_not_answer_from_its_own_address`.

**Cost.** A filter whose host has lost its state passes no datagrams out until the gateways have reported.
