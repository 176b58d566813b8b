# G15: whois names the wrong VM or none

**Found by** an outside test of the guests' services.

**Cause,** by reading. `ledger/assignments.rs` reads only a port's own `device_id`, and not its holder's or its parent's.

**How it showed.** For a virtual IP's floating IP, or a subport, `whois` named no server.

**Fix.** A subport shows its parent's server. An unbound port's addresses are also logged for each port of its project that has a pair for one, or has announced it. Naming only the store's holder was rejected: a failover needs no store.

**Test.** The case G15, for the virtual IP.
