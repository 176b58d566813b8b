# CB1 and CB2b. `whois` was certain of the wrong project after a wrong time of day

- **Found by** an outside test of the ledger.
- **Seen:** one server's clock was wrong for seconds. A grant under a slow clock was dated into time that was covered already. After a fast one, the time of the fault had no gap. And a server that had once been down took its true past for the future, and dated it anew.
- **Cause:** the log guessed which clock was right, by a *sure* time that lags by all downtime, and rewrote itself on that guess.
- **Fix:** it rewrites nothing. When the time of day goes back, a new era begins (`ledger/coverage.rs`), and the log is ordered by era and then by time. An answer is certain only if one era has the whole window and no other says otherwise.
  An outage without a change is still no gap, unless the clock may have jumped there. The command also calls two servers' different answers uncertain.
- **Wrong at first:** every new era began with a gap, and the case P2 failed. If nothing was logged under a later date, it now begins at the last change.
- **Weighed:** closing every assignment when the clock goes back, and opening it again. A clock that was years off would then have made each holder one for those years.
- **Test:** `a_holder_that_a_wrong_time_of_day_has_dated_makes_no_other_time_certain_of_it`, `a_slow_clock_changes_no_answer_about_the_time_after_an_outage`, and the cases CB1a, CB1b and CB2b.
- **Left:** one server alone believes a clock that is off for longer than it is off by. Only another server's answer shows that.
