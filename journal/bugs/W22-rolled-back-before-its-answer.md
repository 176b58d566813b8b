# W22: an agent that was rolled back to 0.1.0 could lose most of its packets to a peer for good

**How it showed.** In a test. A peer restarted and challenged the agent, which was rolled back before it had answered. From then on the peer took one packet for each round trip, and dropped the rest.
One recorded packet of the newer release did the same after any restart of the peer.

**Cause.** [T20](T20-runtime-folder-from-a-copy.md)'s fix marks a window as inherited until a handshake's answer. Release 0.1.0 proves itself by a leap, which left the mark.

**Fix.** Whatever opens a window clears the mark.

**Test.** `a_sender_that_is_rolled_back_before_it_has_answered_is_heard`.

**Cost.** None.
