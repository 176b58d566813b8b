# D6. A VM without port security took a bound port's address on a wire

- **Found by** an outside review of the causes.
- **Seen:** One gratuitous ARP drew 50 of 50 of the router's datagrams.
- **Cause:** `advertised` put every announcement on the wire, whether or not the address was free.
- **Fix:** `Request::new` runs one source guard, and only a `Request` can be copied to others. Its rules of ownership apply without port security too.
- **Test:** `provider::a_port_without_port_security_takes_nothing_of_another_project_or_the_router_on_the_wire`.
- **Cost:** a guest project's port can no longer be another project's DHCP server, IPv6 router or unlisted gateway.
- **Later:** a guest project's VM could take a router's MAC until its host happened to overhear that router, and for good once the host had learnt that MAC behind the VM. The host now asks each gateway before
  the VM's first frame, and the answer outranks what was learnt. So that lasts one round trip. Test: `a_host_asks_for_the_routers_mac_before_a_guest_project_can_take_it`.

**Open: such a VM can pose as any other physical machine.** It may use any address and MAC that no port has, for its nested guests. One of those may migrate to it from a VM on another host, and until then looks like
a machine: no config lists it, and its frames come from the wire. So a theft and that move give the host the same frames in the same order, and a machine that is silent gives it none.
Only a list of the machines, or refusing unlisted addresses, would tell. Neutron's API has no such list, and the other takes a documented feature away. Nothing was built.
The expected failure is `a_guest_project_takes_no_physical_machines_address`.
