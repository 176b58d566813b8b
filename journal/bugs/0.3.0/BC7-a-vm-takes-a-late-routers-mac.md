# BC7. A VM took a late router's MAC

- **Found by** an outside test of the fixes to provider networks.
- **Seen:** a guest project's VM without port security got a machine's frames for its router, if that router's subnet was added later, or it was away for the VM's first seconds.
- **Cause:** a host asked four times for each network, answered or not.
- **Fix:** it asks for each router that it does not know, at once and then every 4 s, for as long as it has such a VM. A first hop that is a port's is not asked for.
- **Test:** `a_host_goes_on_asking_for_a_router_that_is_away_or_whose_subnet_is_new`, and the case BC7.
- **Cost:** one broadcast in 4 s from each such host, for each subnet whose gateway nobody has.
- **Remains:** until a router has answered or spoken once, its MAC is [any physical machine's](../../../docs/operating/provider-networks.md#limits).
