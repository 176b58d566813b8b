# A burst from a physical network was charged for one segment

**What went wrong.** A port without port security on a provider network could receive many times its QoS limit. In the test, ten segments at a time, 5,000 segments passed in a second in which the limit allowed 1,000.

**Why.** A burst's head is charged when it takes its turn, and its tail once that has left with it. The executor returned early for a frame that has no flow, and so skipped the second step.
A burst that had to wait was charged whole, but none had to while the heads alone stayed under the limit.

**How it was found.** By reading, while the executor was being split up. `a_burst_from_a_wire_is_charged_whole_though_it_has_no_flow` then showed it.

**The fix.** Frames with and without a flow leave by one branch, which ends in that charge.
