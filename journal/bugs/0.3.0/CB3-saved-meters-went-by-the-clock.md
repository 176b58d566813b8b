# CB3. A reboot lost counts if the host's time of day jumped

- **Found by** an outside test of the ledger.
- **Seen:** systemd rebooted a host, whose clock was then an hour further on. Both ledgers lacked its unread counts, and had no gap.
- **Cause:** the agent left out a saved copy of its meters by the file's date, and still reported that table as saved.
- **Fix:** the last copy's age counts from the agent's start, and older ones' from that copy. The date only [keeps a ledger from billing a copy again](CD2-a-new-ledger-billed-a-saved-copy.md).
- **Test:** the case CB3.
