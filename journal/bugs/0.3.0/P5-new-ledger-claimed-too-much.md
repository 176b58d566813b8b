# P5: a new ledger dropped traffic that it said it had counted

**Found by** an outside check of every promise.

**How it showed.** Bytes that were sent 15 s after `counted_since` were billed as 0.

**Cause.** A meter that is older than the ledger counts from its first reading, which came up to 5 minutes later.

**Fix.** A new ledger reads the hosts at once. `counted_since` is the last time at which such a meter was first read.

**Test.** `a_ledger_does_not_claim_the_time_before_it_first_read_an_older_meter`, and the case P5.
