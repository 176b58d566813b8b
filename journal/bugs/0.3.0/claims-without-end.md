# A host began claims without end

- **Found by** the simulator's fixed seeds, which hung at 9cf9b26e.
- **Seen:** A host retried two held datagrams for ever, within one call.
- **Cause:** Two members claimed one flow, and a third kept both waiting. The first had the lower id, so its claim ended the second's. It was also out by the monitor, so the second's ended its own.
  A claim that was ended had its datagram retried at once, which began the next. Between two hosts that went on until the datagrams expired.
- **First fix:** 36fdad74 let a claim begin only 8 times in a millisecond. The guess that `end_claim` returned early was wrong.
- **Fix:** A claim that is withdrawn has lost, as any other: its datagram is dropped, and it rests for 100 ms. The bound is gone.
- **Also found:** A claim that was won barred the next for 900 ms. If an edit ended its lease meanwhile, the next datagram waited for nothing, and was lost.
- **Tests:** `two_claims_that_each_outrank_the_other_do_not_take_turns_without_end`, `an_edit_of_its_member_just_after_a_claim_loses_no_datagram`.
