# A new connection got a lost one's public port after a restore (open)

- **Found by** the simulator's seed 7000024000087, at a0f4608b. It fails at a81af016 too. At 40f59d4d it passes, and whether that is by chance is not known.
- **Seen:** a guest moved with nothing recorded, and a restore followed. Its port was then bound to the new host with its first term and its old ranges. A new TCP connection took the public port of one whose table was still on the old host.
- **Likely cause:** the new host took that binding for the port's first run, although the old one went on saying that it has a table. It is not traced further, and no fix was attempted.
- **Test:** `no_new_connection_gets_a_lost_ones_public_port_after_a_restore` is expected to fail.
