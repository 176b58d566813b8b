# N8: on an idle link of over 40 ms, shedding never ended

**How it showed.** A minute after a stall of 3 s, a path of 95 ms carried half of a stream. One of 110 ms did so with no fault.

**Cause.** The controller's targets were absolute, so distance passed for a queue.

**Fix.** A delay that 10 s of shedding has not moved is the path's length, and is left out from then on. A shorter round trip lowers it at once.
It is 120 ms at most, so that a queue which others keep full does not end all shedding.
Taking any delay that merely stays above its target failed `a_full_link_stays_short_and_busy_and_recovers`.

That left paths of over 220 ms shedding for good. Now a steady delay of over 150 ms is taken whole, up to 700 ms, if under 2% is lost: no level of shedding holds a queue
there, and one that stays full overflows. A path that still sheds at its limit is measured afresh, so a route may grow. The controller of the agent's own link leaves each path's length out.

An attack broke that twice. One lost packet or one late interval in every 10 s began the count again, so a path of 110 ms still shed nine connections in ten for good.
The delay may now be higher for under a third of the time. Allowing any rise of up to 2 s took a controlled queue for distance.
And a path of known length made the link's controller forget the length that all paths had,
so it shed for those that are seldom heard. The link now has a controller for each view, and is full only if both say so.
A long path whose delay wandered by 15 ms still shed 97 connections in 100 for good. Once shedding is at its limit and under 2% is lost, the least delay of 10 s now counts, steady or not.

If the delay stepped up by 45 ms before the shedding had ebbed, the path was measured afresh, again and again. Shedding now ends at once when a length of over 150 ms is learnt.
Tests: `shedding_ends_on_a_long_path_whose_delay_steps_up_and_down`, `so_it_does_whatever_the_steps_on_a_path_of_over_150_ms`.

**Still open.** On a path of 60 to 150 ms, steps of 30 to 80 ms every 3 to 20 s can keep it shedding. Shedding can itself hold a queue there. Ending it at once when it is at its limit mended none of those cases,
and adding the step to the distance would add such a queue again and again. `so_it_does_on_a_shorter_path` is expected to fail.

**Attacked.** In 400 runs of a unit test with paths of 155 to 600 ms, random steps of up to 100 ms and up to 0.5% loss. A single path was always learnt. With four that were each heard one second in four, 16 runs still shed after 150 s,
and one such case went on for 20 minutes, since that shedding never reaches its limit. Letting any delay of over 150 ms wander left 2 of the 16, but a link with ten times its load then had a queue of 8 s, and not 0.3 s. That was undone.
`so_it_does_on_long_paths_that_are_seldom_heard` is expected to fail.

**Test.** `shedding_ends_on_a_long_path_that_has_no_queue_and_begins_again_with_one`, `shedding_ends_on_a_path_of_any_length_and_after_its_route_has_grown`,
`long_paths_beside_a_short_one_do_not_pass_for_a_full_link`, `a_queue_that_others_keep_full_does_not_pass_for_distance`,
`shedding_ends_on_a_long_path_that_now_and_then_loses_or_delays_a_packet`, `a_path_of_known_length_does_not_make_the_link_forget_that_all_are_long`,
`shedding_ends_on_a_long_path_whose_delay_wanders`.

**Cost.** A long path sheds for up to a minute before its length is known, and again after 15 minutes of silence. A queue that loses nothing, and that no shedding drains, can pass for distance.
A round trip of over 700 ms, which is more than a satellite's, is always taken for a queue.

**Since.** This mechanism and its tests are gone. An agent now [sheds only what its own load delays](../shedding.md).
