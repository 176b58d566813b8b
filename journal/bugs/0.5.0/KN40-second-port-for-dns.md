# A DNS socket asked from a second public port

- **Found by** a review of the known bugs of 0.5.0, which played it twice.
- **Seen:** both gateways and a VM's host lost their state. A socket that had asked a name server before then asked it from another public port. So a late answer could reach another socket. All other datagrams were dropped, as promise 3 demands.
- **Cause:** 0.5.0 let a datagram that looked like a DNS query open a flow while its earlier translation was unknown, so that guests could resolve names meanwhile. Promise 3 had been reworded to allow that.
- **Fix:** that exception is deleted, with the code that recognised queries (64a12141). DNS is translated like any other UDP.
- **Test:** `a_dns_socket_asks_from_no_second_port_while_a_dead_gateway_may_have_its_first`. The review's case holds, and so does its control.
- **Cost:** after those faults, a guest's queries to an outside name server are dropped for up to 193 s. The host's own resolver uses no NAT port, and goes on.
