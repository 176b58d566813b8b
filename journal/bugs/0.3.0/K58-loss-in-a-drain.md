# K58. A drain behind BGP lost packets (open)

- **Found by** the project's own test of a drain, in two runs on a loaded machine.
- **Under load,** many of those packets were dropped as `overdue`. That is [K47](K47-surge-breaks-connections.md), and has its attempts and its expected failure. The others were not traced.
- **FRR 8.4** changes an IPv6 route's next hops [by deleting it first](../../bgp-and-draining.md#the-border-routers-own-gap), unless zebra has `--v6-rr-semantics`. The border's own kernel drops what comes in between.
  A drain must change those next hops, and BGP cannot say how a router installs a route. So no gateway can prevent that deletion.
- **Not built:** a second, covering announcement of each prefix that is changed at another time would bridge the gap. It would double the routes that every border router gets, for one flag of one router's.
- **Test:** `a_drain_leaves_a_border_router_with_frrs_defaults_its_ipv6_route_throughout` watches the border's routes. With the flag none is deleted, and without it the test is expected to fail.
