# CF2 to CF4. Uncounted connections came back past a limit (open after a lost store)

**Found by** an outside test of the fixes to [BC4](BC4-a-limit-counts-wrongly-after-a-move.md) and [CA9](CA9-member-comes-back-uncounted.md). Each time 8 connections worked under a limit of 4.

| how it showed | cause | fix | test |
|---|---|---|---|
| CF2: a port was bound away from its dead agent, and back. This came with BC4's fix. | The other host gave its room up, and only marked flows that came to itself. | It says so when the port leaves, and the next host cuts the flows that it still has. | `a_member_that_is_bound_away_from_its_dead_agent_and_back_returns_only_within_the_limit` |
| CF3: the new host's agent restarted before the late flows came. | Its mark was not saved. | It is in the port's record. | `connections_that_nobody_has_kept_room_for_come_back_only_within_the_limit` |
| CF4: a restore set a member up again. | It brought the old `serves_since` back. | It dates each member that the live store has away. | `a_restore_dates_the_return_of_a_member_only_if_that_was_away` |

Cutting them at every return was tried first. In quick moves they are the only copy, and 116 of 2,000 seeds lost a connection.

The simulator also showed room that was kept for 2 h, for a handover that a restore had ended. That now ends after a minute: `a_member_keeps_no_room_for_long_for_a_host_that_its_guest_has_left`.

**Open.** A store that is lost cannot say who was away. Dating every member was written and taken out again: all would lose what they know of each other,
so beside one dead host each such restore would stop the listener and end all its connections. `a_member_that_the_restore_of_a_lost_store_brings_back_returns_only_within_the_limit` is expected to fail.
