# B184: a connection on a reused socket is dropped where two records disagree (open)

**How it showed.** About half of the connections that the simulator still loses outside a restore.

- A guest boots while a gateway is silent, and its new flow takes the socket or the port of one on that gateway's record. Its host loses its state again before it can say so. Seed 3000043002299.
- A guest connects a socket anew on a host that has missed its move there, and another host has that socket's last connection. Seeds 1000058000202 and 2500058000013.
- The same behind a floating IP, where the last connection's unfinished handshake takes the place of the open one. Seed 3500058000179.

**Cause.** Nothing shows which is later. A datagram can be a second on its way, and a paused gateway reads it later still. A guest that has migrated to a stale host may have fallen back.

**Fix.** None, since picking the one that seems younger is a guess. For the third, letting an open connection go first among the flows that the walk releases together mended no seed, and was undone.

**Test.** `a_socket_that_was_used_again_after_a_boot_outlasts_a_second_loss_of_state` and `and_one_that_was_connected_anew_on_a_host_that_had_missed_the_move_outlasts_the_walk` are expected to fail. Both check that there is no second translation.

**Cost.** None.
