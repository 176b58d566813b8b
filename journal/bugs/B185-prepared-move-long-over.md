# B185: a guest got an old translation from a prepared move that was long over (partly open)

**How it showed.** In the model, by `wander --writes 5 --moves 4 --only restore --faults 2 --mishaps 1 --connections 4`, and then with the real cores. The simulator's islands have only one host.

1. A move from A to B is prepared. Then neither hears a relay any more.
2. The guest is rebuilt on C, which cannot reach A, and connects a socket anew.
3. The port is bound to B, and the running guest comes there. B takes that for the prepared move, A agrees, and B uses A's table.

**Cause.** A prepared move needs no relay's word, because the old host refuses an outdated one. But that host may have missed as much.
Gateways that knew better refused B's datagrams and SYNs, but not its other segments, since the port was on B again.

**Fix.** A gateway carries no source NAT of a replaced binding if another host has had the port since.

**Still open:** a gateway that has missed as much, and that C cannot reach. It and both hosts see what they would in the prepared move itself during an outage, which must keep its connections (promise 5).

**Test.** `a_socket_is_not_translated_from_the_table_of_a_prepared_move_that_is_long_over` failed before. `nor_is_one_if_a_gateway_has_missed_as_much_as_both_hosts` is expected to fail.

**Cost.** If a port is bound elsewhere and back while its guest stays on a host that hears no relay, its open connections through source NAT wait until that host hears one. They used to go on once it was bound back.

**Attacked.** Three variants still passed healthy gateways: see [B270](B270-move-that-the-list-lacks.md). The random runs of `make model` have fixed seeds, and do not meet what is open.
Seed 2500073001431 takes another course after one refused segment, and loses a new UDP flow after its host's table was full. No upgrade was run.
