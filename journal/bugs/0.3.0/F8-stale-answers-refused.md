# A host that is behind has its allowed answers refused

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** a server without egress rules was cut off from its relays. After an unrelated deletion, its stateless and unsecured clients heard nothing for 15 s.
- **Cause:** such a receiver has no flow, and took each answer for a call.
- **Fix:** the sender marks an answer to such a port. An unmarked packet is still guessed at, for older senders.
- **Test:** `a_stale_servers_answers_need_only_its_ingress_rule_whatever_its_client_is`, `it_gets_no_mark_that_it_would_take_for_another`.
- **Cost:** mark 5 of the tunnel's header. 0.3.0 reads it as none.

The first plan marked every packet with its opener. But 0.2.0 reads the marks as three flags, and would take mark 5 for a packet that is handed back. So only these answers get it, and only towards a peer that is known to be newer.
One that has just been rolled back to 0.2.0 drops them until its handshake. Passing whatever either direction's rules allow needs no mark, but would let a connection outlive its egress rule.
