# B61: a late copy of a packet cost a stream a round trip

**How it showed.** In the runs of [B60](B60-late-answer.md), a path that only repeats packets lost 30 others.

**Cause.** Since [R52](R52-late-or-twice-in-a-long-session.md)'s fix, data without an echo draws a new challenge after a pause. So did a copy of a session's first packet, although the window refuses it anyway.

**Fix.** Only data that the window would take counts.

**Test.** `a_copy_of_a_packet_that_was_taken_does_not_end_its_session`.

**Cost.** None.
