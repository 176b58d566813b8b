# CB8. A bill that was run at once lacked its period's last reading

- **Found by** an outside test of the ledger.
- **Seen:** many hosts fell silent just before the hour's last reading, which then outlasted the hour. That hour's bill lacked it, with no warning, and so did the next hour's.
- **Cause:** a reading counts for the period in which it began, and a report on an ended period did not wait for it.
- **Fix:** it does.
- **Test:** the case CB8.
