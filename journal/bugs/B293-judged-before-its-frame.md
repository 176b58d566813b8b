# B293: the simulator judged a packet before the frame that released it

**How it showed.** Seed 67021737 failed with `early-reuse`: a gateway carried a NAT range that it had said it did without.

**Cause.** The check was wrong. A packet of the range's rightful VM had waited at the gateway for its tenant's newest version. That version ended the gateway's doubt and released the packet.
But the checks heard of the frame after its packets, and of what the gateway does without only after the whole batch.

**Fix.** If a frame ends such a doubt, the checks see the frame and the new list first. They judge each claim that is taken up at that point, and then its packets.
A review found that weaker for a gateway that forgets its doubts too early. So this now holds only for claims that the store still has; all others are judged as before.

**Test.** `a_packet_that_waited_for_a_frame_is_judged_by_that_frame` plays the seed.

**Cost.** None. The product is unchanged.

**Reviewed** in [the checks](../promise-checks.md): the alarm was false.
