# J1: beside a dead member's host, a listener with a limit opened nothing (J1a is open)

**Found by** a test of this release's fixes, before the release.

**Cause.** [K6](K6-limit-beside-a-silent-host.md)'s fix: a silent member that nobody remembers counts as holding the whole limit.

| how it showed | fix | test |
|---|---|---|
| Nothing opened under a limit of 2 with three members. | An even share is at least one. | `a_limit_below_the_number_of_members_leaves_room_beside_a_dead_host` |
| Then one connection of ten still timed out (J1c). The one free place changed members by two or more counts, and each waited 200 ms for the dead host. | A count does not wait for a member that the last has passed over. | `the_last_room_beside_a_dead_host_changes_members_without_a_wait_for_that` |
| Nothing opened after the only other member's move (J1b). | It asks its last host. | `the_only_other_member_keeps_its_room_through_a_move_beside_a_dead_host` |
| Nor after its agent's restart. | The figures are saved in the run folder before each answer. | `the_only_other_member_keeps_its_room_through_restarts_beside_a_dead_host` |
| Nor under a doubled limit, once a member of 0.3.0 had asked for room and died (J1d). Its question has no claim, which counted as infinite. | It counts as the limit, and is asked in turn what it holds. | the case J1d |

**J1a has no fix that keeps "0 over".** The host dies under 0.3.0, and the others are upgraded afterwards. Take two histories: its member has no connection, or it has the whole limit open, from the outside.
0.3.0 saves nothing of a count, gateways keep no flows, and the store hears of no connection. So every live node has the same bytes in both. In the second, any new connection is one over,
since the host may only be cut off, and a restarted agent keeps its flows. Giving such a member an even share would open the listener, at the price of that promise.

**Cost.** One more question after a member's move, a count for each question of 0.3.0, and a sparse file of 4 MiB for each host.

**Remains.** A reboot loses the file. A disk's copy could be old, and so too low.
