# T22: a stranger's idle connections kept every agent from joining a relay

**How it showed.** Someone with no certificate, or a retired one, opened more connections to each relay than it had descriptors. A host that restarted then
had no relay for 16 s, and that could be repeated for ever.

**Cause.** The limits of [T6](T6-certificate-stalls-relay.md) begin after the handshake. Before it, any number of connections were held for 15 s.

**Fix.** With 8,192 handshakes under way, or no descriptor left, a relay closes all but the newest 16 of each address.

**Test.** `a_strangers_idle_connections_are_closed_and_nobody_elses`.

**Cost.** Agents that share an address with such a stranger may have to try again. One who has thousands of addresses can still fill a relay.
