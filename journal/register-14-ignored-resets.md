# Register item 14: connections hang against a server that ignores resets (partly open)

**How it showed.** With `tcp_rfc1337` at the server, the store down and 512 ports, 15 of 911 connections hung for 20 s without TCP
timestamps, and 23 of 884 with them.

**Cause.** The server holds every port in TIME_WAIT, and takes a new SYN only if its numbers are higher than the last
connection's. Each port gets two tries, at the guest's pace.

**Fix.** A busy VM remembers the first sequence number on each port. While it can get no more ports, a SYN takes one whose last
number is lower. Without timestamps, 0 of 2,000 then hung. Remembering only once the VM was starved did nothing: it had been round
all its ports by then.

**Still open:** with timestamps 20 of 944 hung, and 16 of 1,358 through Linux's NAT. Remembering timestamps too should mend that,
and was not tried. The two missed resets in [tcp-tracking](tcp-tracking.md) are unchanged: each only leaves a flow for its idle
time.

**Test.** `without_the_store_a_syn_takes_a_port_whose_last_connection_had_lower_numbers`. Expected to fail:
`a_connection_opens_although_the_server_ignores_resets_on_most_ports`.

**Cost.** 16 KiB for each VM that has opened 16 connections to one server within 30 s.
