# A UDP flow left a member whose host had lost its table

**Found by** the simulator, at 36fdad74. In both seeds the witness had lost its notes too.

| seed | cause | fix | test |
|---|---|---|---|
| 7000012000516 | An earlier member still had the flow, and passed over the one that was unsure. The model excused that. | Only a holder that has not been down does so. The excuse is gone. | `a_member_that_was_down_takes_no_flow_back_from_one_that_has_lost_its_table` |
| 7000012000126 | The guest had moved, and its stale host took that for a stop. So it said "no" for flows that it had lost. | That needs config from after the stop. | `a_stale_host_that_has_lost_a_members_flows_does_not_take_its_move_for_a_stop` |

Any edit of a member used to count as a time down, so the first fix would have silenced a drained member's flows. A host now tells the two apart, unless its config skips versions:
`a_member_that_is_only_drained_keeps_its_flows_beside_a_dead_host_or_a_lost_table`.

Then seed 7000015000423 had a holder give its flow up only because its config had skipped versions. A member's `serves_since` now decides where no monitor has a say, and one that is in doubt waits:
`a_member_whose_config_has_only_skipped_versions_gives_no_flow_to_one_that_is_unsure`.

**Remains.** A member that was out only for its host's silence does not know so. That is [a split](../../udp-claims.md#what-no-design-can-keep).
