# CD2. A new ledger billed a host's saved counts again

- **Found by** an outside test of [the fix for CB3](CB3-saved-meters-went-by-the-clock.md).
- **Seen:** a server lost its folder while a host was off, and then billed all 200,000 bytes of that host's saved copy.
- **Cause:** a regression. The copy's age left out the time for which the host was off, so its meters looked younger than the ledger.
- **Fix:** the age that is reported is the larger of the two. A wrong date can then only make a ledger skip a meter that it has never read, and `counted_since` says so.
- **Test:** the case CD2.
