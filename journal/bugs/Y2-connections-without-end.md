# Y2: a stranger who kept connecting stopped all of a relay's handshakes (partly open)

**How it showed.** Three processes with no certificate opened and reset connections from one address. Another address's handshake got no answer until they stopped, 7 s later.

**Cause.** The relay accepted until its backlog was empty. Running out of descriptors used to end that, and since [T22](T22-idle-connections-fill-a-relay.md) nothing did.

**Fix.** It accepts 256 at a time, and serves handshakes in between.

Such a flood still filled the kernel's backlog, so that SYNs were lost and a handshake took up to 4 s. So relays and API servers now have a second listener on their port,
and a program in the kernel steers to it every address that made over 4 of 2,560 connections in 25 s (`sys/backlogs.rs`). They accept from both in turn.
A filter would have shut out a fleet behind one NAT. The first listener begins without `SO_REUSEPORT`, so a second server still cannot bind the port.
The sample was at first 1,024, so 256 addresses that called in turn were never noticed.

**Still open.** A flood from over 512 addresses, or /64s, is not kept apart. The kernel limits the program's size, and a table in its place needs privileges.
Each of enough addresses also calls no more often than an agent. `so_are_thousands` is expected to fail.

**Test.** `a_flood_of_connections_does_not_hold_up_a_handshake_under_way`, `one_address_cannot_fill_the_kernels_backlog_for_all`,
`hundreds_of_addresses_that_call_in_turn_are_kept_apart`, `an_address_that_keeps_connecting_waits_in_another_backlog`, `a_busy_address_has_the_second_backlog_for_a_while_and_no_other_server_gets_the_port`.

**Cost.** Two more descriptors, and a relay makes one more system call for some connections. While a server accepts over 100 connections a second, an honest address that makes five of 2,560 shares the stranger's backlog.
The first backlog can be full for a moment before a new address is noticed.
