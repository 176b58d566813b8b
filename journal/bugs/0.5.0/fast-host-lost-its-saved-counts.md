# A host that booted with a fast clock lost its saved counts

- **Found by** an outside test of the operator's tools.
- **Seen:** both servers billed 0 of 200,000 bytes with no gap, and `counted_since` jumped.
- **Cause:** the host dates a saved copy by its time of day. A ledger takes a meter that is older than itself for one that a lost ledger has billed.
- **Fix:** a meter of a table that the ledger has read is no older than that reading, unless the ledger knows it.
- **Test:** the case `counts_lacking_without_a_warning:fast_after_reboot`.
