# DH6: any new route stops a routed address's answers at a host without relays (open)

- **Found by:** an outside test of DD4's fix (f366d582), which brought it to wide pairs.
- **Shows as:** 0 of 20 answers by source NAT, after a route for another prefix was added.
- **Cause:** a gateway cannot name each address of such a port, so it doubts all after any change of routes.
- **Why that fix stays:** without it the answers outlive their route. No other was attempted.
- **Test:** the case DH6.
