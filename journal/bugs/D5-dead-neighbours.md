# D5: hosts that were switched off cut the healthy ones off

**How it showed.** One VM sent to 120 dead hosts on its host's link, and another tenant lost 81% of its packets to a
healthy host.

**Cause.** Datagrams that wait for ARP, 208 KiB for each neighbour, count against the one tunnel socket's 16 MiB.

**Fix.** The socket may hold 1 GiB, which is enough for 5,000 dead neighbours. That takes `CAP_NET_ADMIN`, which the
units give.

**Test.** `datagrams_that_wait_for_dead_hosts_leave_room_for_the_others`.

**Cost.** Up to that much kernel memory, while so many hosts are dead and being sent to.
