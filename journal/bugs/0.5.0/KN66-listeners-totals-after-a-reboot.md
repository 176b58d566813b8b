# KN66. A reboot lost what nobody had read of a listener's totals

- **Found by** a review of the known issues.
- **Seen:** 30 connections counted as none, after their member's host had rebooted.
- **Cause:** the host saved those meters with the others, and never reported them.
- **Fix:** it reports them apart from its current ones, the newest first. The store adds a meter to a sum once a later one of its host is saved, so the server takes only those from the newest that it has on. If the host lacks that one, it takes none, rather than count twice.
- **Test:** `what_a_host_has_saved_from_before_its_reboots_counts_once`, and the case `host_crashes:listener_totals`.

What remains: a crash's last 3 s, and a host that is never asked again because the project has left it.
