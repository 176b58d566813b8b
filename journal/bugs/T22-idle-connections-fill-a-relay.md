# T22: a stranger's idle connections kept every agent from joining a relay

**How it showed.** Someone with no certificate, or a retired one, opened more connections to each relay than it had descriptors. A host that restarted then
had no relay for 16 s, and that could be repeated for ever.

**Cause.** The limits of [T6](T6-certificate-stalls-relay.md) begin after the handshake. Before it, any number of connections were held for 15 s.

**Fix.** With 8,192 handshakes under way, or no descriptor left, a relay closes all but the newest 16 of each address.

A stranger with thousands of addresses got past that. So at 16,384, or still without a descriptor, handshakes that have had 2 s are closed too. Younger ones never are,
so that a whole fleet's return cannot undo itself; further connections wait in the backlog.

**Test.** `a_strangers_idle_connections_are_closed_and_nobody_elses`, `a_relay_that_many_addresses_have_filled_gets_to_those_that_wait`,
`a_full_relay_closes_only_handshakes_that_have_had_their_time`.

**Cost.** Agents that share an address with such a stranger may have to try again. A full relay takes 8,000 connections a second; a faster flood is [Y2](Y2-connections-without-end.md).
