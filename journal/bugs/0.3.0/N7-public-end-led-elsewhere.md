# N7: an open UDP flow got a second translation when its public end was led elsewhere

**Found by** an outside test of NAT.

**How it showed.** A forwarding's `internal_port` was edited while a client talked. The old socket's next 60 datagrams reached that client from the router's address.

**Cause.** The client's next datagram opened a flow on the public tuple, and `open_flow` removed the old flow, which alone kept the VM's tuple from a new translation.

**Fix.** The table has one way to displace a flow. A translated flow of datagrams that loses one tuple leaves a reservation of the other. That is a cut flow which translates its tuple to itself, so it moves and restarts like any, and the layout is unchanged.

**Test.** `a_flow_whose_public_end_is_led_elsewhere_gets_no_second_translation`.

**Cost.** One more slot for each such flow, for up to 191 s.

**A bug of that fix,** found by the simulator's seed 3500000000030. A reservation kept its flow's time and could take its slot, so a copy ahead took it for unchanged. The displaced flow came back on the new host, and the live one lost.
Reservations are now sent in every round: `a_flow_that_is_displaced_during_a_move_does_not_come_back_on_the_new_host`.

**What remains.** After those 191 s the socket's next datagram opens a new flow, from the router's address. Its old public end belongs to another socket, so the only other answer is to shut it out for good. [K37](K37-stream-beside-a-dead-gateway.md) weighs that.
