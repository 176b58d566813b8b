# EC3. A missed last reading moved traffic to the next hour, unmarked

- **Found by** an outside test of the operator's tools.
- **Seen:** an agent (a) or the billing server (b) was away for the 4 s around an hour's last reading. All 20,000 bytes since the reading before went to the next hour, and neither bill said so.
- **Cause:** a `late` gap needed two intervals without a reading, and a silence ends when its host answers.
- **Fix:** a host also gets that gap if it was not read when the hour's last reading was due. A silence begins at the host's last reading, also if that was before this server started.
- **Weighed:** filing those bytes under the earlier hour. A meter has no times, and that hour may have been billed.
- **Test:** `a_host_that_misses_only_an_hours_last_reading_is_named_for_both_hours`, and the cases EC3a and EC3b.
