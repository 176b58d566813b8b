# CD14. A damaged log of addresses stopped the bill

- **Found by** an outside test of the ledger, as a lead.
- **Seen:** with rubbish in `addresses.sqlite`, `meshgate usage` got 503 for the present period, and new ports had no project.
- **Cause:** ports' projects were looked up in a job of that file, also those that the store knows.
- **Fix:** only a deleted port is looked for there. If that fails, it is looked for again after each reading.
- **Test:** the case CD14.
