# N3: a UDP socket got two public ports

**Found by** an outside test of NAT.

**How it showed.** A VM had 120 sockets and 512 ports. Up to 13 sockets got another public port towards a second server, whose datagrams to the first port reached other sockets.

**Cause.** A new socket took any port that was free towards its destination, also one that another socket had.

**Fix.** It takes one that no socket has, while there is any, and sockets count towards a range's growth.

**Test.** `a_socket_keeps_its_public_port_towards_a_server_that_other_sockets_talk_to`.

**Cost.** A VM with over 256 such sockets now grows its range. Two more hash look-ups for each UDP flow through source NAT.

**Not taken.** Counting sockets that have only asked DNS or NTP: a resolver would take a router's whole address.
