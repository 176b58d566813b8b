# Fault tests of lost flows had become weaker

**Found by** an outside reading of the changes to fault tests.

The fixes for K37 and K41 made some lost flows come back. Tests that had demanded their silence were then changed so that the flows stayed lost, and nothing judged the original histories. Those are back beside the new ones:

| history | what is demanded now |
|---|---|
| A restore to before a move, whose new host lives (`Loss::RestoreAlone`, and `a_copy_from_before_an_erased_move_is_not_trusted_while_its_last_host_lives`) | The stream goes on with its own translation, although the gateways tell nothing. |
| A gateway is dead when a table is lost (`no_flow_that_may_have_a_successor_is_resumed_until_every_gateway_has_answered`) | No flow opens. One that may have a successor stays silent, and any other keeps its translation. |
| Moves during that wait (`a_move_neither_ends_a_resumed_stream_nor_changes_the_wait_of_new_ones`) | The stream goes on, and new flows wait exactly as long as before. |
| Flows end (`a_gateway_forgets_flows_that_are_over`) | No gateway keeps one. That failed: a gateway that had only a copy swept its record only for a packet. Now its timer does too. |
