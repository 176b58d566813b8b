# C33: a move that never began ended a guest's TCP through NAT (partly open)

**How it showed.** An ordinary seed of the simulator lost a connection, although no host on which the guest had sent anything lost its state.

**Cause.** The port was bound to A, which was cut off and never served it. A move to B was prepared and given up, and B rebooted. Only A can say that B never served the guest, but it keeps
that note in a stay, and had none. So the walk ended at B, and did not take the table from before A.

**Fix.** The gateways can say it too: whatever B translated crossed one of them. The walk passes an abandoned binding if each, asked since the guest came, is sure that it has carried nothing
under that binding or any other of B's. A stay keeps their word, since the guest may send and move on before B is back. The walk waits for the reports for as long as the table does. If one cannot tell, a connection through NAT is still dropped, as promise 3 says. The walk then goes on for the others, which need no proof.
Having A refuse its consent was rejected, since a host of 0.1.0 serves on any answer. So was a note outside the stay, which would have to outlast the port's record.

**Test.** `a_move_that_was_prepared_from_a_host_that_never_had_the_guest_costs_no_connection` failed before. `an_abandoned_move_that_has_served_the_guest_still_hides_earlier_tables` shows the limit.
`a_connection_without_nat_needs_no_gateways_word_for_that` failed while the walk ended there.
The simulator no longer excuses the loss. `one_that_has_not_costs_nothing_although_the_guest_moves_on_before_its_host_is_back` is its seed 125, which a first fix still lost.
The model has the rule as `unused-abandoned`. A rollback used to lose the gateways' word ([C51](C51-word-lost-in-a-rollback.md)).

**Still open.** The word reaches back 2,097,151 generations, since a stay's record has no room for more. Beyond that the connection is dropped, never mistranslated. `not_even_after_millions_of_other_writes` is expected to fail.

**Cost.** One more field in a stay, which 0.1.0 skips.
