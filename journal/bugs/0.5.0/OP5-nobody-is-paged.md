# OP5. After a power cut, no alert paged anybody

- **Found by** an outside test of the operator's tools.
- **Seen:** Prometheus had lost power too, and a store member stayed dead. No critical alert fired.
- **Cause:** `/targets` answers 503 until the store has been read, and a restarted Prometheus has no last list.
- **Fix:** `/targets/control` always lists the members and the relays. `/targets` is as it was, since a list without hosts would make a running Prometheus forget them. `MeshgateNotWatched` pages if no API server answers or lists the store.
- **Test:** `prometheus_discovers_the_store_and_the_relays_at_a_server_that_has_never_read_the_store`, and the last of `alerts_test.yml`.
- **Cost:** operators must take the new `prometheus.yml`.
