# Z20: strangers at over 128 addresses closed the handshakes of store members (partly open)

**How it showed.** With one idle connection from each of 178 addresses at a supervisor's port, the handshakes from a member's address were closed. Kept up, that cuts supervisors off from each other.

**Cause.** The limit of [Y12](Y12-strangers-at-the-side-ports.md) closes the oldest connection of the address with the most. Where every stranger has one, that is a member with two, or any that is slower than 128 new callers.

**Fix.** The first 16 connections from a member's address do not count in that choice. Nor do those from an address that has shown a control certificate.

A metrics port knows nobody. There such a crowd closed half of a gateway's health checks, if they asked 20 ms after connecting. The kernel now keeps a connection until its
first bytes have come (`TCP_DEFER_ACCEPT`), so a request is there when it is counted. None of 8,000 checks was then lost.

**Still open.** The kernel waits only a second, and not at all while it answers with SYN cookies, which idle callers can force. They cost 7 checks in 1,000. A request in pieces is not spared either.
A least age for each connection would fill the backlog instead, and any stranger can earn a place in a list of earlier callers.

**Test.** `strangers_at_many_addresses_close_no_members_handshake`, `a_crowd_at_a_metrics_port_closes_no_check_that_has_yet_to_ask`. `nor_a_check_whose_request_comes_in_pieces` is expected to fail.

**Cost.** None.
