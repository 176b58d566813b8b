# Y2: a stranger who kept connecting stopped all of a relay's handshakes

**How it showed.** Three processes with no certificate opened and reset connections from one address. Another address's handshake got no answer until they stopped, 7 s later.

**Cause.** The relay accepted until its backlog was empty. Running out of descriptors used to end that, and since [T22](T22-idle-connections-fill-a-relay.md) nothing did.

**Fix.** It accepts 256 at a time, and serves handshakes in between.

**Test.** `a_flood_of_connections_does_not_hold_up_a_handshake_under_way`.

**Still open.** Such a flood fills the kernel's backlog, so that SYNs are lost and a handshake took up to 4 s. An API server has one backlog too. Two ways were weighed and not built.
Several listeners on one port would let a second relay bind it unnoticed. A socket filter on busy addresses would shut out a fleet that returns from behind one NAT.
`one_address_cannot_fill_the_kernels_backlog_for_all` is expected to fail.

**Cost.** None.
