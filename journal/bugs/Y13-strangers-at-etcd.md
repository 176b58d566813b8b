# Y13: idle connections to etcd's client port kept new clients out (partly open)

**How it showed.** A stranger held as many connections to port 2379 as etcd may have files, and said nothing. `meshgate backup` found no store, while `/healthz` said "ok". Open connections went on.
The same at Raft's port kept peers out.

**Cause.** etcd takes a fixed number of clients, and gives each handshake two minutes. It takes any number of peers, and accepts none again once it has run out of descriptors.

**Fix.** `etcd/` now has a `main` that opens both ports itself, and hands them to the unchanged etcd. Each holds at most 1,024 connections that have shown no certificate. A client gets 10 s for that, and a peer 5 s for each read.
At that limit the address with the most loses its oldest, or the oldest of all goes if none has over 16. It does so only under a supervisor, which sets `MESHGATE_SUPERVISED`. Otherwise it is stock etcd.
A deadline alone would not do, as the stranger can call again. A proxy in the supervisor would end the store's service whenever the supervisor pauses.

**Test.** `a_strangers_idle_connections_to_etcd_keep_no_client_out`, `nor_do_they_keep_a_peer_out`.

**Cost.** 460 lines of Go, of which `flags.go` must be compared with etcd's at each upgrade. Each port takes half of the descriptors at most. The supervised etcd has no lock or election service, and no HTTP port but that for metrics.
Of over 1,024 clients whose handshakes overlap, the oldest are closed and must call again.
A supervisor still runs a stock etcd, and the bug is then back.

**Strangers at many addresses** who made 1,024 connections during one handshake closed it. Each port now remembers up to 4,096 addresses that have shown a certificate there, and closes the others' first.
`strangers_at_many_addresses_close_no_handshake_of_an_address_that_etcd_knows` failed before.

**Still open,** under [Y2](Y2-connections-without-end.md). Such a crowd can close an address's first handshake since etcd started, which nothing tells from a stranger's. And one address that outruns etcd fills the kernel's backlog.
The relays' second backlog would help against that, but was not built again in Go. `nor_the_first_handshake_of_an_address` and `one_address_cannot_fill_etcds_backlog_for_all` are expected to fail.

**The known addresses were attacked** only by reading, and by seeing their test fail on the earlier etcd. Nothing was found.
