# B272: a rebooted former host believed that the guest had not been there

**How it showed.** By hand, on the real cores. A move back to B is prepared, which B and a gateway miss. The guest starts there all the same, and connects a socket anew under B's earlier binding.
B reboots, hears of the move, and translates that connection from the old host's table. This is outside the model's assumption `expected-move`, like [C42](C42-host-that-missed-the-move.md).

**Cause.** The old host said that it had never let B serve. But a former host serves without asking.

**Fix.** That word clears no doubt of a host that may have had an earlier binding. The gateways and the clocks must show that it has sent nothing since the move was prepared. The model keeps the doubt too.

**Test.** `nor_does_a_former_host_on_the_word_of_an_old_one_that_it_never_asked` failed before.

**Cost.** A prepared move back ends TCP through NAT if its new host has rebooted since it was prepared and that proof fails, as when a gateway has restarted too. Simulator seed 4000080000495 is one. See [B183](B183-move-back-after-two-reboots.md).
With B270 to B272, 15 of 10,000 new seeds lose a connection, where 9 did. None gives a wrong answer. Only that one of the six was traced.

**Attacked** with the 540 moves of [B271](B271-first-visit-after-a-restore.md). 40 lose TCP that they used to keep. In each the new host reboots while the move is prepared, and a gateway is dead or reboots too.
A dead gateway's return does not bring it back, and without the store no new TCP through NAT opens meanwhile. That was not mended, since the rule prevents a second translation.
`so_does_one_whose_new_host_alone_has_rebooted_while_a_gateway_is_down` is expected to fail.
