# CB10. `whois` named a deleted VM for a virtual IP's floating IP

- **Found by** an outside test of the ledger.
- **Seen:** a pair that came or went after the association never reached the log, until the server restarted.
- **Cause:** the port that reserves the address was looked up by network, in an index that goes by subnet. The case G15 associates last, and so passed.
- **Fix:** it looks by subnet, also for the pairs of a trunk's subports.
- **Test:** the case CB10.
