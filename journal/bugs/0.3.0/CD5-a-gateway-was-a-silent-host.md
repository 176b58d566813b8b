# CD5. Every bill named a gateway as a silent host

- **Found by** the control of the case CB9, and by an outside test of [that fix](CB9-bill-without-a-new-host.md).
- **Cause:** a regression. A gateway's id has further bits, and so looked newer than any in the store.
- **Fix:** only hosts count, by their serial numbers.
- **Test:** the case CD5.
