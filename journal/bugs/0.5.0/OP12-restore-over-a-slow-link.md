# OP12. A restore failed over a slow link

- **Found by** an outside test of the operator's tools.
- **Seen:** at 4 Mbit/s it sent its data several times, and then blamed the store.
- **Cause:** its batches shared a connection with the probes. A late probe changed the route, and every batch began again.
- **Fix:** they go on a connection of their own, as long reads do, which lasts as long as answers come. Only unanswered batches are sent again.
- **Test:** the case OP12, which now sends 5 MiB in 13 s.
