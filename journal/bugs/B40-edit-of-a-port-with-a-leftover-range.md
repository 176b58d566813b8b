# B40: an edit of an unbound port made a gateway believe its leftover range again

**How it showed.** In a test of [B1](B1-leftover-range-hides-a-tenant.md)'s fix. A gateway had restarted or fallen behind, and so missed another's use of the address: another tenant's, or a floating IP of the same.
The unbound port was edited or deleted, and a restore gave it the address back. The gateway carried that at once, so replies reached the wrong VM.

**Cause.** Every write of a port counted as its tenant's last use of the address.

**Fix.** The range of an unbound port does not. Its last use is noted when the port loses its binding.

**Test.** `nor_one_whose_port_has_changed_since_a_restart` and `nor_one_whose_port_has_changed_before_the_gateway_fell_behind` failed before.
`a_port_that_was_unbound_just_before_a_restore_keeps_its_address_from_another_tenant` guards it.

**Cost.** B1's now holds for such ports too.

**Attacked** on one gateway in memory, with 38,916 sequences of six steps before a restore: another's use of the address, edits, the deletion, lost relays, restarts and waits.
None carried the address too soon. Without the fix 460 did. Real processes were not used.
