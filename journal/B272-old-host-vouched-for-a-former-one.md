# B272: a rebooted former host believed that the guest had not been there

**How it showed.** By hand, on the real cores. A move back to B is prepared, which B and a gateway miss. The guest starts there all the same, and connects a socket anew under B's earlier binding.
B reboots, hears of the move, and translates that connection from the old host's table. This is outside the model's assumption `expected-move`, like [C42](C42-host-that-missed-the-move.md).

**Cause.** The old host said that it had never let B serve. But a former host serves without asking.

**Fix.** That word clears no doubt of a host that may have had an earlier binding. The gateways and the clocks must show that it has sent nothing since the move was prepared. The model keeps the doubt too.

**Test.** `nor_does_a_former_host_on_the_word_of_an_old_one_that_it_never_asked` failed before.

**Cost.** A prepared move back ends TCP through NAT if its new host has rebooted since it was prepared and that proof fails, as when a gateway has restarted too. Simulator seed 4000080000495 is one. See [B183](B183-move-back-after-two-reboots.md).
With B270 to B272, 15 of 10,000 new seeds lose a connection, where 9 did. None gives a wrong answer. Only that one of the six was traced.
