# I15. After a move, machines could not reach a pair's MAC or a subport

- **Found by** an outside test of isolation.
- **Seen:** 0 of 100 datagrams arrived.
- **Cause:** Only the port's own MAC was announced, and only if its guest was there when it joined.
- **Fix:** Each event of a port compares its guest with the one that was announced, and notes it once all of its MACs are sent.
- **Test:** `provider::a_move_announces_every_mac_that_the_port_holds`.
- **Cost:** none that was measured.
- **Remains:** a MAC behind a port without port security is known to the switch only when it sends.
