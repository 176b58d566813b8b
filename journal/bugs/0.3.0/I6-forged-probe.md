# I6. A secured VM sent from any MAC

- **Found by** an outside test of isolation.
- **Seen:** An ARP probe with another VM's MAC taught the switch, and that VM lost 50 of 50 datagrams.
- **Cause:** A probe skipped the address check, which was also the only check of the MAC.
- **Fix:** `Request::new` runs one source guard, and only a `Request` can be copied to others.
- **Test:** `provider::a_secured_port_puts_no_other_address_or_mac_on_the_wire`.
- **Cost:** none that was measured.
