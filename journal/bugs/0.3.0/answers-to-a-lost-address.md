# A host without relays delivers answers to an address that the port has lost (partly open)

- **Found by** reading [BC1's fix](BC1-a-host-without-relays-admits-too-much.md).
- **Seen:** a server's datagrams of an open flow by source NAT reached the VM at its former fixed IP. The VM's own were refused.
- **Cause:** a gateway knows a range's port, but not which of its addresses a flow has.
- **Fix:** if the port may send from just one IPv4 address, the gateway names that, as it does a floating IP's.
- **Test:** `a_host_that_has_missed_a_ports_new_address_delivers_no_answer_to_the_old`.
- **Still open,** and not attempted, for a port with several. The frame has room for one address. To hold all of that port's open flows would end them at each edit that its host misses.
  The expected failure is `a_host_that_has_missed_a_ports_several_new_addresses_delivers_no_answer_to_the_old`.
