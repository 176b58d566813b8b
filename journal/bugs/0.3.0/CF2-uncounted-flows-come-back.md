# CF2. Uncounted connections came back past a limit (open after a lost store and a move)

**Found by** an outside test of the fixes to [BC4](BC4-a-limit-counts-wrongly-after-a-move.md) and [CA9](CA9-member-comes-back-uncounted.md). It came with the first.
[CF3](CF3-restart-forgets-uncounted-flows.md) and [CF4](CF4-restore-brings-a-member-back-uncounted.md) are of the same kind.

**How it showed.** A port was bound away from its dead agent, and back. Then 8 connections worked under a limit of 4.

**Cause.** The other host gave its room up, and only marked flows that came to itself.

**Fix.** It says so when the port leaves, and the next host cuts the flows that it still has.
Cutting them at every return was tried first. In quick moves they are the only copy, and 116 of 2,000 seeds lost a connection.

**Test.** `a_member_that_is_bound_away_from_its_dead_agent_and_back_returns_only_within_the_limit`, and the case CF2.

The simulator also showed room that was kept for 2 h, for a handover that a restore had ended. That now ends after a minute: `a_member_keeps_no_room_for_long_for_a_host_that_its_guest_has_left`.

## After a lost store

A store that is lost cannot say who was away, so CF4's fix does not help. 9 connections worked under a limit of 6.

| option | result |
|---|---|
| The restore dates every member. | Written and taken out again. All lose what they know of each other, so beside one dead host each such restore would stop the listener and end all its connections. |
| After a restore, whoever counts more than the limit cuts. | Rejected: a restore that lowers a limit would cut connections. |
| The same, but only a member whose host has missed config of the old epoch that another's had. | Chosen. Only such a host can have missed its member's absence. |

**Cost.** After a restore, each member with connections under a limit counts once a second until all others have answered.
If a restore lowers a limit, a host that was behind loses the connections beyond it. So may any, beside one that does not remember the old epoch or runs 0.3.0.

The doubt is saved beside the bounds, so it outlasts a restart. A member that has left its silent host cannot have that host count, so its late flows of the old epoch come back as cut ones.
The first rule for that took any import by a serving port for late. It also cut the flows of a prompt move, and a lower limit then ended 4 of 12.

**Tests.** `a_member_that_the_restore_of_a_lost_store_brings_back_returns_only_within_the_limit`, two more of `a_member_that_such_a_restore_brings_back`, and `a_restore_of_a_lower_limit_cuts_no_connection`.

**Open.** The doubt does not follow a prompt move. That matters only while another member's host is silent, so it takes three faults. The first rule above covered idle connections there, at the cost of that loss.
Handing the doubt over was not attempted. `a_member_that_such_a_restore_brings_back_stays_in_doubt_through_a_move` is expected to fail.
