# K40: failing seeds, each traced

**Found by** the simulator at cbfe930c, with tables of 4,096 flows again.

| seed | cause | fix and test |
|---|---|---|
| 10000000000493 | A guest used a tuple again with another next hop, and came back to a host that still had the old flow. A segment passed by that before the parent's table had come, to the wrong VM. | Until then a TCP flow of no known run carries nothing from the guest. `a_flow_of_an_earlier_visit_leads_no_segment_to_its_peer` |
| 7000000000441 | A table was taken early. Its guest spoke while the port still waited for a silent host, so the parent was released, but the table stayed marked as early. When the port came back, it was thrown away to be taken again. | The mark goes when the guest is met under the binding. `a_table_whose_parent_has_been_released_is_not_taken_again` |
| 7000000000105 | A restore erased the host of the parent's table. | [K41](K41-restore-erases-the-last-host.md) |
| 2500000002203, 3500000002331 | A booted guest was out of public ports, and asked a store that was down for more. In the first, its last life had left over 500 flows. | None. Those ports would bring the old streams to new sockets, which is [K8](K8-old-stream-after-an-evacuation.md). |
