# A gateway that carried nothing said that it was well

**Found by** a review that silenced border routers whose links stayed up.

| how it showed | cause | fix |
|---|---|---|
| No call worked when the IPv6 next hop of the IPv4 default route fell silent. | `RTA_VIA` was dropped, so there was no neighbour to ask. | It is a next hop like any other. |
| Half of the calls failed when one next hop of two fell silent. | The kernel was asked about one packet, which takes one hop. | It is asked for the whole route, and each hop must answer. |
| Routes that were flushed from table 77 never came back. | The announcer compared with its own memory. | It lists the table in each round, and keeps no memory. |

If all gateways share the silent router, all stay, and that router's share of the flows still fails. Only taking it out of the route helps, so the BIRD example can do that by BFD.
In namespaces with BIRD 2.0.12, the hop was gone a second after its link was cut.

**Tests.** Two faults in `a_gateway_without_an_uplink_says_why_loses_its_hosts_and_returns_by_itself`, and a step in `the_border_router_leaves_a_gateway_that_is_frozen_unwatched_or_cut_off`.

**Not fixed: a firewall on the gateway that forwards nothing,** as after an install of Docker. No route lookup shows that. These were considered:

- *The kernel's count of forwarded packets.* A gateway that has withdrawn has no traffic, and so could never return by it.
- *A probe to the outside.* It needs a tenant's public address as its source, and its answer comes in by any gateway. Watching it leave takes `CAP_NET_RAW`.
- *A probe from the TUN device back into it.* It meets a policy that drops all, and never leaves the machine. But a sound firewall that allows only the way to the uplink drops it too,
  and so may a flood's queue. It could count only in comparison with the other gateways. This is the one to try.
