# CB4. A deleted imported port was billed under an id that no client had seen

- **Found by** an outside test of the ledger.
- **Seen:** the port was deleted before its meter's first reading. `usage --port` gave 0.
- **Cause:** hosts know it by an inner id, and only the store had the other.
- **Fix:** the ledger notes both when it first sees the port. Rows that are there already keep the inner id, since nothing pairs the two.
- **Test:** the case CB4.
