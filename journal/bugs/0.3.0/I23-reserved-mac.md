# I23. A container could not use the MAC that an unbound port reserved for it

- **Found by** an outside test of isolation.
- **Seen:** It got 0 of 50 datagrams.
- **Cause:** Unbound ports' MACs counted as taken.
- **Fix:** `may_use_mac` lends them within their project.
- **Test:** `unsecured::a_container_uses_the_mac_that_an_unbound_port_reserves`.
- **Cost:** none that was measured.
