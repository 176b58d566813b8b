# CE5. The outside's datagrams went round a new middlebox at a host without relays

- **Found by** an outside test of [BC1's fix](BC1-a-host-without-relays-admits-too-much.md).
- **Seen:** a new route led a VM's address to a firewall VM that passed nothing. 20 of 20 datagrams of an open flow still came.
- **Cause:** a gateway cannot judge a route, and where it could not judge, it only held new flows.
- **Fix:** with a datagram for an address that is routed elsewhere, it names a second version, as for [CE4](CE4-open-flows-that-no-gateway-judged.md). A host that lacks that holds open flows too.
- **Test:** `the_outsides_datagrams_do_not_go_round_a_new_middlebox`, and the case CE5.
- **Cost:** at a host without relays, any edit of a router stops the outside's datagrams for a VM behind a middlebox.
