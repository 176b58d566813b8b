# FC3. Listeners that were deleted together lost their totals

- **Found by** an outside test of the fix for [CD4b](CD4b-unread-listener-took-its-traffic-along.md).
- **Seen:** six were deleted at once while a host without members hung. Their load balancer showed 5 of a sound host's 30 connections.
- **Cause:** each waited its turn among the project's requests for statistics, and each of those for the hung host, until its time was up.
- **Fix:** up to 32 of a project's deletions ask side by side, apart from those requests.
- **Test:** the case FC3.
