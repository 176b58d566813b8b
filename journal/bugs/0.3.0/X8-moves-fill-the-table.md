# X8: VMs that moved in took the whole flow table

**Found by** an outside test of the reviews' leads.

**How it showed.** Two VMs with 9,000 flows each moved to a host with room for 16,384. Another project's VM there opened no connection.

**Cause.** An import checked no share.

**Fix.** Imports stop once the tenant holds seven times as many flows as are free, which leaves an eighth of the table.

**Test.** `vms_that_move_in_leave_room_for_another_tenants_connections`.

**Cost.** Flows beyond that are lost, as those beyond a full table were. A port still reads as ready on a host that lacks room for it.
