# P6: a guest that was bound to a rebooting host lost its TCP connections

**How it showed.** A running guest was bound to a host that had just lost its state. Its old host still had the connections, but
they ended.

**Cause.** The new host could not tell whether it had served the guest under that binding before its loss, so it distrusted every
older table.

**Fix.** Whatever it translated would have crossed a gateway. Gateways now record the newest binding that has sent anything. If
all are sure that this one has not, the walk goes on.

That helped only on a guest's first visit: a stale host serves a guest that is back under its earlier binding. So gateways also say how long the
asker has sent nothing of the port. If that is since before the binding was made, as the old host's last echo shows, the walk goes on too.

Release 0.1.0 notes no bindings, and after a rollback went on with the same record. A second upgrade could then report a binding as unused that had sent meanwhile.
The record now has a format number that 0.1.0 does not take, and one with the old number counts as having no bindings.

**Test.** `a_guest_keeps_its_connections_if_it_is_bound_to_a_host_that_is_rebooting` failed before.
`a_host_that_has_served_the_guest_before_its_reboot_takes_no_older_table` and the model's `unused-binding` guard the other side.
For a return, `a_guest_keeps_its_connections_if_it_returns_to_*` failed before, and `a_host_that_has_served_the_guest_under_an_old_binding_*` guards.
`no_binding_passes_for_unused_after_a_rollback_and_a_second_upgrade` failed before.

**Cost.** Two more fields in a report, and a store to the port's record for each packet through a gateway. Every gateway must answer. On a return,
each must have run since before the binding was made. Otherwise nobody can confirm the connections, and they are dropped.
A gateway that is rolled back loses its record, as after a reboot.
