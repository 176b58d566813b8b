# BC1, BC2. Two kinds of packet still passed at a host without relays

- **Found by** an outside test of [J3's fix](J3-cut-off-host-refuses-too-much.md).
- **BC1,** which that fix had caused: the outside opened flows to a floating IP whose network or router interface was down. The gateway took a way that is down for a plain one, and now does not.
  Test: `the_outside_opens_no_flow_on_a_network_that_is_down_at_a_host_that_has_missed_that`.
- **BC2:** a member read a whole request on an open connection after its rule had gone. Its packets have no free mark, and TCP's data got no trailer. A segment that is wholly refused now gets one, and travels in no burst.
  Test: `a_member_on_a_stale_host_gets_no_data_once_its_rule_has_gone`.
- **Remains:** TCP's data that may be an answer still gets no trailer from a gateway that is withdrawn or ends a detour.
