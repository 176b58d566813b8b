# C33: a move that never began can end a guest's TCP through NAT (open)

**How it showed.** An ordinary seed of the simulator lost a connection, although no host on which the guest had sent anything lost its state.

**Cause.** The port was bound to A, which was cut off and never served it. A move to B was prepared and given up, and B rebooted. Only A can say that B never served the guest, but it keeps
that note in a stay, and had none. So the walk ended at B, and did not take the table from before A.

**Fix.** None yet. A could refuse its consent unless it has a stay, or has forgotten one. But a host of 0.1.0 serves on any answer, so during an upgrade that would skip a table.
A note outside the stay must outlast the port's record, which a host without flows removes at once.

**Test.** `a_move_that_was_prepared_from_a_host_that_never_had_the_guest_costs_no_connection` is expected to fail. The simulator excuses the loss, if A lacked its binding while the move was prepared.

**Cost.** None.
