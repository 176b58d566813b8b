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
| The same, but only a member whose host has missed config of the old epoch that another's had. | Built in 5f037433. [Any missed write then cut connections above a lowered limit.](DE2-restore-cuts-above-a-lower-limit.md) |
| The same, but only if another says that it has counted without this member, by config that this host has missed. | Chosen. |

**Cost.** After a restore, each member with connections under a limit counts once a second until all others have answered. That doubt is saved beside the bounds.

**Tests.** `a_member_that_the_restore_of_a_lost_store_brings_back_returns_only_within_the_limit`, `a_member_that_such_a_restore_brings_back_stays_in_doubt_through_a_restart` and `a_restore_of_a_lower_limit_cuts_no_connection`.

**Open.** The doubt does not follow a move, and the others' memory of the absence outlasts no move or restart. Cutting a moved member's flows of the old epoch was built twice, in 58bdf166 and 4d26455d.
Both ended connections above a lowered limit, and were taken out. The other two tests of `a_member_that_such_a_restore_brings_back` are expected to fail.
