# CD15. A clock that is slow for long leaves traffic in hours that had ended (open)

- **Found by** review of the manual's caveat.
- **Seen:** a server is 3 hours slow for 4 hours, and is then restarted with the right time. The first 3 hours of that traffic stay in hours that had ended.
- **Cause:** a setback is believed once the clock has passed its old time.
- **A failed attempt** is 51d7f0df. It kept each setback until a jump made up for it. That mended this history, and broke another:
  a ledger begins under a clock that is 3 hours fast, which is set right, and later its server is down for 3 hours. Hours that were right, and billed, then moved into the present one, and were billed twice.
- **Why:** in both, the server reads the same times of day and the same uptimes. Only another machine's clock can tell them apart. Filing by the hosts' clocks would change what every period of the ledger means, and was not attempted.
- **Test:** `a_clock_that_was_slow_for_longer_than_its_offset_leaves_no_traffic_in_hours_that_had_ended` is expected to fail. The test after it has the other history.
