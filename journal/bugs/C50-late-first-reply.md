# C50: a first reply that was seconds late was delivered

**How it showed.** In a test of [C31](C31-echo-of-an-old-clock.md)'s fix, a client repeated its request after 5 s. The first reply then came, 5 s late, and reached it.

**Cause.** That fix ignores an echo which is older than the first timestamp, and moved that time up at each challenge until an echo had come. But 2 s of silence begin a new session,
so a true echo of the session before passed for that of an old clock, and its packet had no age.

**Fix.** Only the peer's first challenge moves that time. Once it has been answered, it may have taken a timestamp.

**Test.** `a_first_reply_that_is_seconds_late_is_too_old_although_the_request_was_repeated` failed before.

**Cost.** C31's open case now includes a rebooted agent whose first answer to a peer is lost. That drops packets for one round trip.
