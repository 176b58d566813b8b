# F10: a healthy new guest lost a datagram to its own host's query

**How it showed.** With no fault, a gateway counted one `stale_binding`, and a DNS query was lost. On a busy machine that failed 2 of 4 runs of
`dns_outlasts_its_512_ports_without_the_store`. The tests had been made to excuse it ([F6](F6-flaky-tests.md)).

**Cause.** A gateway refuses the datagrams that a query has overtaken, and it reads control messages first. A trace showed the query: a second after its first frame
the guest's boot was proved, and its host asked the gateways anew, although it had their answers and was forwarding. A query that was repeated for a late answer did the same.

**Fix.** The proof of a boot changes nothing for a stay that lacks nothing. And a repeat of a query fences no more than the first of its round.
Mending only the repeats, as reading the code had suggested, left the test failing.

A datagram can still be overtaken after a fault: where a host must ask anew, or the first query is lost.

**Test.** `the_proof_of_a_boot_costs_a_guest_that_is_served_already_no_datagram`, `a_query_that_is_only_repeated_costs_a_booted_guest_no_datagram`.

**Cost.** 24 bytes for each port on a gateway.
