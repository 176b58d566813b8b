# Y13: idle connections to etcd's client port keep new clients out (open)

**How it showed.** A stranger held as many connections to port 2379 as etcd may have files, and said nothing. `meshgate backup` found no store, while `/healthz` said "ok". Open connections went on.

**Cause.** etcd takes a fixed number of connections, and gives a TLS handshake no deadline. It has no setting for one.

**Fix.** None. Two ways were weighed and not built. A proxy in the supervisor would end the store's service whenever the supervisor pauses, and a patched etcd would not be the one that is tested upstream.
Only control machines need that port, so a firewall can keep strangers from it.

**Test.** `a_strangers_idle_connections_to_etcd_keep_no_client_out` is expected to fail.

**Cost.** None.
