# B181: a host that had missed a restore threw away connections that were opened since

**How it showed.** A third of the simulator's connections that were lost without having met a restore, such as in seed 3000041033453. A host that heard no relay during a restore had translated something for the guest.
At the guest's next move to that host, all its TCP through NAT ended, although the healthy old host handed it over.

**Cause.** An unplaced table from before a restore counted as lost, and a lost table may be later than any other.

**Fix.** It is not lost, and shows every tuple that it has changed. Its flows are still not used, but they now bar only those tuples. The stay inherits no knowledge past it, as before.
One that has really lost flows is still a gap. The model has the same rule.

**Test.** `a_table_from_before_a_restore_hides_no_connection_that_was_opened_since` failed before. `but_it_bars_the_flow_of_a_socket_that_it_has_connected_anew` gets a second translation without the bar.

**Cost.** None. The connections in that table itself still end, as in [C40](C40-lost-in-a-restore.md).

**Attacked** with 16 histories of TCP and UDP, in which that host then restarts or reboots, or the guest moves on, or another restore comes. None gave a wrong answer.
No test noticed if a table that had lost its flows was passed too. `and_hides_every_flow_once_it_has_lost_its_own` now does. Nor did any if knowledge was inherited past a table without flows. `and_no_knowledge_is_inherited_past_it_although_its_flows_have_ended` now does.
