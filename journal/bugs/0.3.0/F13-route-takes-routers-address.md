# A static route takes a router's own address

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** with routes for both halves of a subnet, its router answered 0 of 10 pings.
- **Cause:** a router found its own address only by the route that had won.
- **Fix:** its own addresses go before static routes, and so does its public address for a ping.
- **Test:** `no_static_route_takes_a_routers_own_address`.
- **Cost:** one more lookup for a packet that takes a static route.
