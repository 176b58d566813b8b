# A UDP socket on a reserved port was seen from two public ports

- **Found by** an outside test of the packet's way.
- **Seen:** six sockets on ports from 600 on each called a server, and then all called one more. About a quarter got a second public port, although the VM had 8.
- **Cause:** reserved ports had a branch of their own in `free_port`, which took any port that was free towards the server.
- **Fix:** that branch is gone. `pipeline/snat_pool.rs` has one search, which takes the class of port as its argument. Sockets' ports are counted for each class.
- **Test:** `each_socket_on_a_reserved_port_keeps_one_public_port`.
- **Cost:** none. A ninth socket shares a port, as any does whose VM can get no more.

## The other tests, with reserved ports

They were run once with guests that call from such ports. In 1,820 seeds the simulator found no wrong answer. But 32 lost a connection, against 1 with ordinary ports.
In the one that was traced, the VM's first such call was dropped while it waited for its range, which may take 0.7 s. Holding that packet for so long has not been tried.
Of 320 tests of a host, 38 failed. By their messages, and the four that were read, they count ordinary ranges, or make a first call without the store.
