# BC4. A limit counted wrongly after a move

**Found by** an outside test of the fixes to limits, and by the simulator, in about 1 seed of 600. The last three rows were read in the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| 7 connections under a limit of 6. | A host that a member had left, or had yet to hear of it, answered that it held nothing. | It stays silent, unless config as new as the asker's has the member down or unbound. | `neither_host_of_a_move_that_has_yet_to_happen_says_that_its_member_holds_nothing` |
| An evacuated member that was stopped kept its part for 2 h. That came with a35ad291. | A port without a guest awaited flows. | It does so only for 3 s, and only if no guest has run there. | `a_member_whose_vm_is_evacuated_and_stopped_keeps_no_room`, the case BC4 |
| After a second move, a member kept no room for what its first host had. | Only the last host's answer counted. | So does any table that the guest's run lacks. | `a_member_keeps_room_for_what_an_earlier_host_than_its_last_has_yet_to_hand_over` |
| A pool's only member had 9 of 6 after a move from a silent host. | No other member remembered it, which counted as nothing. | Late flows for which no room was kept come in as cut ones, also after a further move. | `connections_that_nobody_has_kept_room_for_come_back_only_within_the_limit` |

**Failed attempts.** Late flows were first cut after their import, and told from the others by their age. But a dead agent's flows do not age, so they looked new.
Then a member that nobody remembered gave its room up at once. In a quick move that cut connections which were a round trip away, in 1 seed of 100. It now waits 3 s.

**Not taken.** Keeping the whole limit for a member that nobody remembers would stop its listener for 2 h.

**Cost.** A pool's only member opens nothing for 3 s after a move from a silent host. A member on a host that lacks it counts as silent. A stalled connection can be lost to a newer one. A guest that runs on for over 3 s at a cut-off host, while its port is bound elsewhere, is not counted.
