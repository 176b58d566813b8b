# EA7. A trace from the public network found no floating IP

- **Found by** an outside test of the core.
- **Seen:** `DROPPED: no_such_address`, while real datagrams arrived.
- **Cause:** a host answers ARP there with the gateways' MAC for any address that no port has, and the trace did not.
- **Fix:** both ask one function.
- **Test:** `a_trace_on_an_external_network_finds_the_gateways_as_its_guest_does`, and the case EA7.
