# X8: VMs that moved in took the whole flow table

**Found by** an outside test of the reviews' leads.

**How it showed.** Two VMs with 9,000 flows each moved to a host with room for 16,384. Another project's VM there opened no connection.

**Cause.** An import checked no share.

**Fix.** Imports stop once the tenant holds seven times as many flows as are free, which leaves an eighth of the table.

**Test.** `vms_that_move_in_leave_room_for_another_tenants_connections`.

**Cost.** Flows beyond that are lost, as those beyond a full table were. A port still reads as ready on a host that lacks room for it.

**Room that the dead held, later.** An import counted flows that had expired, since only new flows swept. It now sweeps the table before it refuses one, at most once a second: `flows_that_have_expired_take_no_room_from_a_vm_that_moves_in`.
That is one pass over the whole table under the workers' lock. And a guest's boot left its callers' TCP flows in place for 2 hours. They now give way in a full table: `the_callers_of_a_guests_last_life_make_room_for_new_ones`.

**Left.** Live flows that do not fit are lost: `a_vm_that_moves_to_a_full_table_keeps_its_connections`. Once the guest has come, somebody's must be. Refusing the move beforehand was not attempted.
Nor are the tables of ended runs dropped for room, since a later run may ask for any of them.
