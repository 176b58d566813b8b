# CB9. A server that was cut off from the store billed without a new host

- **Found by** an outside test of the ledger.
- **Seen:** a host had joined meanwhile. The bill lacked it, with no warning.
- **Cause:** the ledger asked the hosts of its own stale view.
- **Fix:** a host that the relays report, and that is newer than that view, is among the `silent_hosts` until it has been read.
- **Test:** the case CB9.
