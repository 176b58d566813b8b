# Y2: a stranger who kept connecting stopped all of a relay's handshakes

**How it showed.** Three processes with no certificate opened and reset connections from one address. Another address's handshake got no answer until they stopped, 7 s later.

**Cause.** The relay accepted until its backlog was empty. Running out of descriptors used to end that, and since [T22](T22-idle-connections-fill-a-relay.md) nothing did.

**Fix.** It accepts 256 at a time, and serves handshakes in between.

**Test.** `a_flood_of_connections_does_not_hold_up_a_handshake_under_way`.

**Cost.** None. Such a flood still fills the kernel's backlog, so that SYNs are lost and a handshake took up to 4 s. Only a firewall can end that.
