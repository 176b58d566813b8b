# N8: on an idle link of over 40 ms, shedding never ended

**How it showed.** A minute after a stall of 3 s, a path of 95 ms carried half of a stream. One of 110 ms did so with no fault.

**Cause.** The controller's targets were absolute, so distance passed for a queue.

**Fix.** A delay that 10 s of shedding has not moved is the path's length, and is left out from then on. A shorter round trip lowers it at once.
It is 120 ms at most, so that a queue which others keep full does not end all shedding.
Taking any delay that merely stays above its target failed `a_full_link_stays_short_and_busy_and_recovers`.

That left paths of over 220 ms shedding for good. Now a steady delay of over 150 ms is taken whole, up to 700 ms, if under 2% is lost: no level of shedding holds a queue
there, and one that stays full overflows. A path that still sheds at its limit is measured afresh, so a route may grow. The controller of the agent's own link leaves each path's length out.

**Test.** `shedding_ends_on_a_long_path_that_has_no_queue_and_begins_again_with_one`, `shedding_ends_on_a_path_of_any_length_and_after_its_route_has_grown`,
`long_paths_beside_a_short_one_do_not_pass_for_a_full_link`, `a_queue_that_others_keep_full_does_not_pass_for_distance`.

**Cost.** A long path sheds for up to a minute before its length is known, and again after 15 minutes of silence. A steady queue that loses nothing can pass for distance.
A round trip of over 700 ms, which is more than a satellite's, is always taken for a queue.
