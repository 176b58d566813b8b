# A45: deleting a filter's route gave its datagrams a second translation

**How it showed.** A VM went on sending through its filter after the route was deleted. The same UDP connection then left by the filter's own address and port. If the route came back, it got a third.

**Cause.** The filter's host hands a packet back only by the route, and otherwise translates it. On the VM's host, the leg to the filter replaced the translated flow.

**Fix.** Both hosts refuse such a datagram as `flow_cut` while its flow lives, as for any other config that is taken away. For that, a filter without port security keeps flows for the datagrams that it hands back.
Never translating a neighbour's address would need no state, but would end one-way streams that work today.

Those flows saw no answers at first, and so lived 30 s where the translation lived 180. If the VM's host missed the deletion, the filter then translated. They see them now.

That left a filter whose host loses its state while the VM's host misses the deletion. Nothing then tells this datagram from the first of a one-way stream, so both are now refused until the lost flows
would have timed out. That is 191 s from the start of a stay, on any port that has moved or may have lost a table. A flow that is handed back counts as state for that. A stream that the filter did translate comes back from the gateways.

**Test.** `a_call_gets_no_other_translation_while_its_route_is_deleted`, and `nor_if_the_vms_host_misses_that_and_the_filters_loses_its_state` for five kinds of loss.

**Cost.** Those flows, and a lookup for each datagram to a port without port security. Such a connection is cut until its idle time has run out, or the route is back.
A new one-way stream from a neighbour's address waits out those 191 s. A filter that has handed datagrams back and loses its table asks the gateways, like a VM with translations.
