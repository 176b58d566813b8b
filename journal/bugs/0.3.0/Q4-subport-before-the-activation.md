# Q4: a subport that joined between a move and its activation could not be reached

**Found by** an outside test of the core under load.

**How it showed.** It was `ACTIVE`, but its neighbours' packets went to the old host until the activation.

**Cause.** A trunk's ports learnt of their guest's arrival only at the frame that showed it.

**Fix.** A new subport completes its own prepared move if its parent's is complete.

**Test.** `a_subport_that_joins_between_a_move_and_its_activation_is_reached_on_the_new_host`.

**Cost.** None. Its NAT still waits for the activation.
