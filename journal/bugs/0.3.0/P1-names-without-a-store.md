# P1. Names stopped resolving when the relays restarted without a store

- **Found by:** an outside check of the promises.
- **How it showed:** no query for a project's name got any answer.
- **Cause:** a host held each lookup for a watch as soon as any batch had come. A relay sends heartbeats to a host that it has not admitted, and grants it nothing.
- **Fix:** a host holds lookups only for a relay that has admitted it.
- **Test:** `names_resolve_beside_relays_that_have_restarted_without_a_store`.
- **Cost:** none.
