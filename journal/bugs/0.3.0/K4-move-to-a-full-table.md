# K4: a move to a full table gave open UDP flows a second translation

**Found by** the simulator, and then by an outside review on real processes.

**How it showed.** A server with 8,000 clients on a forwarded port moved to a nearly full host. 1,174 of them later got its datagrams from another public port.

**Cause.** Flows that the outside had opened moved by a path of their own. Its refusals marked the parent's past, which the child did not read, so the table counted as whole.

**Fix.** `handover::take` imports all flows and judges all refusals. Any translation without room leaves the table to draw a term and ask the gateways. The model has this as the clause `room`.

**Test.** `a_flow_from_the_outside_that_finds_no_room_after_a_move_gets_no_second_translation`.

**Cost.** After such a move, new connections through NAT wait for the store.

**Not taken.** Lowering the past at every refusal: a copy that comes without a table, or a last life's, is no part of what a table claims.
