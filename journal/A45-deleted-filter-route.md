# A45: deleting a filter's route gave its datagrams a second translation

**How it showed.** A VM went on sending through its filter after the route was deleted. The same UDP connection then left by the filter's own address and port. If the route came back, it got a third.

**Cause.** The filter's host hands a packet back only by the route, and otherwise translates it. On the VM's host, the leg to the filter replaced the translated flow.

**Fix.** Both hosts refuse such a datagram as `flow_cut` while its flow lives, as for any other config that is taken away. For that, a filter without port security keeps flows for the datagrams that it hands back.
Never translating a neighbour's address would need no state, but would end one-way streams that work today.

**Test.** `a_call_gets_no_other_translation_while_its_route_is_deleted`.

**Cost.** Those flows. Such a connection is cut until its idle time has run out, or the route is back.
