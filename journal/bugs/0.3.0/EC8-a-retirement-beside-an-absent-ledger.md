# EC8. A retirement took an absent ledger for one that had read the host

- **Found by** an outside test of the operator's tools.
- **Seen:** `retire` ran while the billing server restarted, and said nothing. That ledger had 0 of the host's last 20,000 bytes for good.
- **Cause:** the command dropped each server's error.
- **Fix:** it asks such a server again for 10 s, as it does for a silent host. Then it goes on, and names that server.
- **Weighed:** refusing. One dead server would then stop every retirement, although the other ledgers have the counts.
- **Test:** the case EC8.
- **Cost:** beside a dead server in `--api`, a host's retirement takes 10 s.
- **Left:** a server that is away for longer lacks those counts.
