# P6: a guest that was bound to a rebooting host lost its TCP connections

**How it showed.** A running guest was bound to a host that had just lost its state. Its old host still had the connections, but
they ended.

**Cause.** The new host could not tell whether it had served the guest under that binding before its loss, so it distrusted every
older table.

**Fix.** Whatever it translated would have crossed a gateway. Gateways now record the newest binding that has sent anything. If
all are sure that this one has not, the walk goes on.

**Test.** `a_guest_keeps_its_connections_if_it_is_bound_to_a_host_that_is_rebooting` failed before.
`a_host_that_has_served_the_guest_before_its_reboot_takes_no_older_table` and the model's `unused-binding` guard the other side.

**Cost.** One more field in a report. It helps only on the guest's first visit to that host, and only if every gateway has its
record. Otherwise the connections are still dropped.
