# CD4b. A deleted listener's traffic since the last request was lost

- **Found by** a reading of the fix for [CD4](CD4-deleted-listener-lowered-the-totals.md).
- **Seen:** a listener with 30 connections was deleted, and its load balancer then showed 0.
- **Cause:** totals were saved only when somebody asked for them, and nobody asks a host about a listener that is gone.
- **Fix:** a deletion first asks for that listener's statistics, which saves them.
- **Test:** the case CD4b.
- **Cost:** the deletion takes 0.2 s more beside a silent host, and [0.4 s at most](FC2-listeners-deletion-outlasted-its-time.md).
- **Left:** the part of a host that takes longer, all of it if the store does, and what the listener carries between that reading and its end on the hosts. To keep those, hosts would have to be asked about deleted listeners for as long as any may have a meter.
