# B2. Full-size datagrams reached a port that had got port security

- **Found by** an outside test of the firewall under faults.
- **Cause:** such a datagram had no room to say that a permission had gone. The port's host heard no relay, and took that for a port that needs no rule.
- **Fix:** [J3's](J3-cut-off-host-refuses-too-much.md), which came first. An objection needs no room, and counts whatever the receiver's config is.
- **Test:** `port_security_binds_at_a_host_that_has_missed_it`.
