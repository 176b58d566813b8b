# CB2a. A slow clock moved traffic into an hour that was billed already

- **Found by** an outside test of the ledger.
- **Seen:** a server had once been down for a minute, and was later 45 s slow. The new hour's 200,000 bytes moved into the hour before, and stayed there.
- **Cause:** whatever was filed after the time of day counted as a fast clock's, unless the *sure* time said otherwise, and that lags by all downtime.
- **Fix:** a clock counts as having been fast only if it returns into a time that it had jumped over. An outage looks like such a jump, so the move is noted, and undone if the clock jumps forward again (`usage/setback.rs`).
  The new time is believed once it has run for as long as the old one had beyond it.
- **Weighed:** never moving anything. What a clock has filed years ahead would then be in no bill.
- **Test:** `a_slow_clock_moves_no_earlier_traffic_although_the_server_was_once_down_for_longer`, and the case CB2a.
