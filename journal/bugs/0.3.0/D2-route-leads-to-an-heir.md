# A route leads to the port that inherits its next hop's address

- **Found by:** a search for further sites of known mistakes, and an outside test of projects' borders (X2).
- **Showed as:** a next hop was deleted, and a guest project's next port got its address. It had no pair, and got 30 of 30 datagrams from the owner's private network.
- **Cause:** nothing checked that a secured port may have a packet's destination.
- **Fix:** on hosts, the same as for [a fixed IP that changes ports](I2-old-port-gets-an-address-that-left.md).
- **Test:** `a_port_that_inherits_a_next_hops_address_gets_nothing_by_its_route`.
- **Cost:** a next hop with port security needs a pair for the destinations that it takes, as it already did to answer for them. Neutron needs none to receive.
