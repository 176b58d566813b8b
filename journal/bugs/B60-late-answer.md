# B60: an answer that the underlay had held back let late packets in

**How it showed.** Two session tables were run over a path that stalls for 3 to 131 s and then lets all go in order, to break [R52](R52-late-or-twice-in-a-long-session.md)'s fix.
With a round trip of 150 ms, 572 packets in 60 runs were still delivered over 4 s late. Each time the stall had begun during a handshake.

**Cause.** A challenge waited for its answer for ever. The late answer opened the session, and so no silence was seen before the packets that had been held with it.

**Fix.** A challenge that has not been put for 4 s is forgotten. Each packet that draws it again renews it, so an answer that is merely on its way still counts.

**Test.** `an_answer_that_was_held_back_lets_no_late_packet_in`, and `a_challenge_that_was_lost_long_ago_costs_no_packet` for the other side. The same runs now deliver none late.

**Cost.** 4 bytes for each peer in `sessions.table`. If an agent is paused for 4 s during a handshake, or the answer is lost and the sender is then unheard for 4 s, one more round trip's packets can be lost.
