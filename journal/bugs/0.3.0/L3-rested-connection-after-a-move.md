# L3: after a member's move, a gateway could not find a connection that had rested

**Found by** an outside test of load balancers.

**How it showed.** A member with 300 busy connections moved. 12 others had uploaded 2 MB meanwhile, and got no answer through a gateway that had no entry for them.

**Cause.** A pull refreshed the numbers of only 256 flows. The host answered a gateway's question by the old ones, and sent its keepalive only for a segment.

**Fix.** Each round copies every TCP flow that has had a segment since the last. A question that old numbers would refuse has the keepalive sent, and gets no answer.

**Test.** `every_connection_that_was_busy_while_a_move_was_prepared_comes_with_its_numbers`, and `a_gateways_question_has_a_member_asked_for_numbers_that_may_be_old`.

**Cost.** 78 bytes a second for each busy connection while a move is prepared, and as much in the last pull: one round trip for each 600.

**Not taken.** Saying "yes" while numbers may be old could give a segment to a second member.
