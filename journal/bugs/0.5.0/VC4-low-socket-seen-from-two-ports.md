# A UDP socket on a reserved port was seen from two public ports

- **Found by** an outside test of the packet's way.
- **Seen:** six sockets on ports from 600 on each called a server, and then all called one more. About a quarter got a second public port, although the VM had 8.
- **Cause:** reserved ports had a branch of their own in `free_port`, which took any port that was free towards the server.
- **Fix:** that branch is gone. `pipeline/snat_pool.rs` has one search, which takes the class of port as its argument. Sockets' ports are counted for each class.
- **Test:** `each_socket_on_a_reserved_port_keeps_one_public_port`.
- **Cost:** none. A ninth socket shares a port, as any does whose VM can get no more.
