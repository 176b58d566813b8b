# H1: a ledger that began under a fast clock never came back

**Found by** an outside test of the fixes to the ledger.

**How it showed.** Once the clock was set right, `whois` was certain of a former holder, and `usage` billed nothing. 0.3.0 did not have this.

**Cause.** [The fix for a wrong clock](P2-wrong-clock-erased-the-ledger.md) filed everything no earlier than its sure time, which begins as the time of day.

**Fix.** Records go by the time of day again. The sure time only holds deletions back.

**Test.** `a_ledger_that_began_with_a_fast_clock_goes_by_the_right_one`, and the case H1.

A clock that goes back may also be [slow](P2-wrong-clock-erased-the-ledger.md#a-slow-clock).
