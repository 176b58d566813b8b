# N8: on an idle link of over 40 ms, shedding never ended

**How it showed.** A minute after a stall of 3 s, a path of 95 ms carried half of a stream. One of 110 ms did so with no fault.

**Cause.** The controller's targets were absolute, so distance passed for a queue.

**Fix.** A delay that 10 s of shedding has not moved is the path's length, and is left out from then on. A shorter round trip lowers it at once.
It is 120 ms at most, so that a queue which others keep full does not end all shedding. 
Taking any delay that merely stays above its target failed `a_full_link_stays_short_and_busy_and_recovers`.

**Test.** `shedding_ends_on_a_long_path_that_has_no_queue_and_begins_again_with_one`.

**Cost.** A long path sheds for up to half a minute before its length is known, and again after 15 minutes of silence. Paths over 220 ms still shed for good.
