# A move dropped the flows of a run without a name

- **Found by** the simulator, once choosers verified their hints.
- **Seen:** A member's new host lacked an open flow, and said so as if it had lost none. The flow changed members.
- **Cause:** A run without a name passes its parent's on. The next host took that parent's table for the whole past, and removed the flows of the host in between as those of an earlier visit.
- **Fix:** It removes none unless the parent's host is the port's last.
- **Test:** `flows_that_a_members_run_without_a_name_has_accepted_follow_it_to_the_next_host`.
