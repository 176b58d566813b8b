# A move to a full table lost connections (partly open)

**Found by** the test for [K4](K4-move-to-a-full-table.md).

**How it showed.** A VM with 500 connections moved to a host whose table had room for 300. The others were gone for good, although the flows in their way expired 30 s later.

**Cause.** An import had one try.

**Fix.** The host keeps the open TCP connections that it has refused, and puts them in as room comes (`migration/overflow.rs`). An import's share is larger than a new flow's, so they get that room first.
That is the same as a table that comes late, so no rule changes. A load balancer's connections are left out: their listener may have given their places away.

**Test.** `connections_that_found_no_room_at_a_move_go_on_once_there_is_some`.

**Cost.** Memory for up to 262,144 flows of such a VM, for up to 2 h 4 min, and a paced sweep of the table meanwhile.

**What remains, and why.** They stall until then. A table of n slots cannot serve n + 1 connections, and the only flows that could give way are other open connections, or the room that is kept for other tenants.
Refusing the move would not do either, since the table may fill while the guest's memory is copied. `a_vm_that_moves_to_a_full_table_keeps_its_connections` is expected to fail.
