# A host that wakes from a pause delivers by a deleted rule

- **Found by** an outside check of the promises.
- **Seen:** a host is paused, a rule is deleted, and the host wakes 6 s later. Its VM gets up to 135 datagrams from a physical machine, or from a VM whose host has only just caught up.
- **Cause:** only the stage for a VM's own IP packets asked whether the host had stood still. Frames from the tunnel and the wire, and a VM's broadcasts, were judged by the old config.
- **Fix:** [The gate](../../the-gate.md) holds every frame. An agent that had been down for seconds had the same hole, so the rollback guard now says from when a start is late.
- **Test:** `a_host_that_wakes_from_a_pause_or_restarts_late_delivers_nothing_by_a_deleted_rule`, and the case PR1.
- **Cost:** an agent that has been down for over 2 s holds frames until a relay has served it, or until every gateway says that it has no relay either, for 500 ms at most.
- **Wrong guess:** that such a restart could always wait its 500 ms in an outage. Three tests demand that it forwards at once.
