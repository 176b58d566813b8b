# P5: a stale sender's packets passed a deleted egress rule

**How it showed.** A host that heard no relay went on sending by a deleted rule. Hosts and gateways that had the deletion delivered its packets.

**Cause.** Only the sender's host applied the sender's rules.

**Fix.** If a packet's version is below its tenant's last revocation, the receiving host applies the sender's rules too, to calls and to answers. So does a gateway, which is now sent
the rules. A tenant that came from a 0.1.0 relay is sent again first. Dropping all that a stale host sends would have been simpler, and would break promise 5.

At first a gateway, which keeps no flows, passed an open TCP connection on a floating IP if a rule allowed either direction, and everything on a forwarded port. With the default egress rule, deleting an
ingress rule thus ended nothing. Now the host marks who opened the flow, and a forward is judged by its private port. A receiving host also refuses a source address that the stale sender has lost.

Routes were still the sender's own business, so a deleted route, interface or pair, or a router that was down, carried on. Now the receiving host walks the path again, and the frame must be one that
its own config would have brought there. A gateway does the same, and the path must leave by the router that has the packet's public address. A routed frame does not show its first router, so any
on the sender's network will do.

A gateway whose log or relay was from between those two steps had rules and no routes, and so dropped all that a stale host sent. Batches now say that their relay sends both, and any other tenant is sent again
(`so_is_one_whose_relay_sent_rules_but_no_routes`).

**What is left.** A host of release 0.1.0 sets no mark.

**Test.** `stale_routes::*`, `witnesses::a_host_that_has_a_deletion_*`, `nor_the_answers_*`, `a_gateway_that_has_a_deletion_*`, `a_gateway_ends_a_stale_hosts_answers_*`, `and_its_calls_by_*`, `a_host_delivers_nothing_from_an_address_pair_*`, `revocations::a_gateway_whose_log_is_from_an_older_relay_*`.

**Cost.** Gateways hold and log every tenant's rules, networks, subnets, routers and interfaces. For 10,000 tenants with three networks each, the routes take 25 MB and 40 ms to load. One of 0.1.0 merges its pools once for each subnet that it is sent, which
slows its load of a whole config (reckoned at 0.3 s for 10,000 subnets, not measured). A current sender's packet costs one comparison on a host, and one look-up on a gateway.
A port without port security keeps no flows, so a stale sender's answers to it are judged as calls, unless they are a SYN-ACK or an echo reply.
