# Register item 14: connections hang against a server that ignores resets, and resets are missed

**How it showed.** With `tcp_rfc1337` at the server, the store down and 512 ports, 15 of 911 connections hung for 20 s without TCP
timestamps, and 23 of 884 with them.

**Cause.** The server holds every port in TIME_WAIT, and takes a new SYN only if its numbers are higher than the last
connection's. Each port gets two tries, at the guest's pace.

**Fix.** A busy VM remembers the first sequence number on each port. While it can get no more ports, a SYN takes one whose last
number is lower. Without timestamps, 0 of 2,000 then hung. Remembering only once the VM was starved did nothing: it had been round
all its ports by then.

With timestamps 20 of 944 still hung, and 16 of 1,358 through Linux's NAT. The server then goes by those, so the VM now remembers the timestamp where a SYN has
one. It also remembers the connections from before it was busy, forgets one that a reset has ended, and chooses so as soon as it has been round its ports.
Up to 11 of 2,000 still hung while a refused SYN overwrote what was known of its port, and while two servers' ports could collide in the table.
With both mended, 0 of 16,000 hung in four runs of `a_server_that_ignores_resets_beside_linuxs_nat`, against 62 of 7,003 with timestamps through Linux's NAT.

Two kinds of reset [were missed](../tcp-tracking.md), and left their flows for two hours.

- One that crosses data both ways now counts if its number is up to 128 KiB ahead, and its acknowledgement up to 64 KiB behind. A guess hits that once in 2^31 tries.
- One that comes before the VM has spoken on a new host met old numbers. A move now copies busy TCP flows again, up to 256 in each answer.

Beyond those bounds a flow still stays for its idle time, as that of a guest that crashes does. No packet is lost or misdirected by that.

**Test.** `without_the_store_a_syn_takes_a_port_whose_last_connection_had_lower_numbers`, `with_timestamps_it_takes_one_whose_last_connection_had_a_lower_timestamp`,
`a_connection_opens_although_the_server_ignores_resets_on_most_ports`, `only_segments_with_the_right_numbers_change_the_state` and
`a_reset_counts_although_the_vm_has_not_spoken_since_its_move` all failed before.

**Cost.** Up to 52 KiB for each VM that has opened 16 connections to one server within 30 s, and 1 KiB for any other. Two more lookups for each connection. A SYN's options are read.
A blind reset is about half again as likely to hit. A move copies up to 20 KiB more in each answer, also while the guest is stopped.
