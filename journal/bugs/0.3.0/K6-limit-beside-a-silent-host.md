# K6: a listener took more than its limit while a member's host was silent

**Found by** the check of the promises, whose row was then given an exception.

**How it showed.** 28 connections were open under limits that added up to 24.

**Cause.** A count passed a silent member over after 200 ms, and took it to hold nothing. It also left out a member that its config lacked.

**Fix.** Each member remembers the others' last claims, and a silent one keeps that, or an even share. A count with a silent member gives no more than an even share, so both sides of a partition stay within what the other allows for. A new or restarted member asks the others what they remember.

**Test.** `a_dead_hosts_member_keeps_its_share_until_it_answers`, and `a_host_that_has_yet_to_hear_of_a_member_leaves_it_its_share`.

**Cost.** One count for each member when it gets a limit, moves or restarts. If nobody remembers a silent member, its listener opens nothing until that member answers or goes: it may have the whole limit open. A limit that is first set while a host is silent does not count that host's older connections.

**Not taken.** Passing shares from member to member would need no memory, but an idle listener would have none to pass when a host died.

**A late table.** The simulator's check of limits then found 9 connections of 6, in seed 7000000000468. A member had moved while its old host was cut off. Its new host said that it held nothing, and then the flows came.
It now keeps what the others remember of it. Test: `a_member_keeps_room_for_the_connections_that_its_old_host_has_yet_to_hand_over`. If the old host is dead, that room stays unused for a minute.
Letting the late flows back only as far as there is room would cut open connections for the sake of new ones, so [that is only the last resort](BC4-a-limit-counts-wrongly-after-a-move.md).
