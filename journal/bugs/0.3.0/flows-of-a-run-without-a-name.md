# A move dropped the flows of a run without a name

- **Found by** the simulator, once choosers verified their hints.
- **Seen:** A member's new host lacked an open flow, and said so as if it had lost none. The flow changed members.
- **Cause:** A run without a name passes its parent's on. The next host took that parent's table for the whole past, and removed the flows of the host in between as those of an earlier visit.
- **Fix:** It removes none unless the parent's host is the port's last.
- **The same after a fall back,** in seed 7000015000513: such a run freezes no table, so the old host took its own for whole. For 192 s after a move that its guest had made is called off, it now gives no sure "no".
- **And two moves later,** in seed 7000015000874: the next host handed over before that run's host had answered. It now says so, with the same effect.
- **Tests:** `a_member_keeps_the_flows_of_a_run_without_a_name_whose_host_is_silent_two_moves_later`,
  `a_member_that_falls_back_from_a_run_without_a_name_keeps_the_flows_that_it_has_had_there`, `flows_that_a_members_run_without_a_name_has_accepted_follow_it_to_the_next_host`.
