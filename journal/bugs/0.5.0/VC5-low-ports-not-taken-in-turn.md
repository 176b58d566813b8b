# TCP did not take reserved ports in turn

- **Found by** an outside test of the packet's way.
- **Seen:** a VM made a short call from a reserved port every 2 s. All used two of its 8 public ports, which the server had in TIME_WAIT. With `tcp_rfc1337` there, calls took seconds or failed.
- **Cause:** a reserved port had no position among the VM's ports, so taking one never moved the cursor.
- **Fix:** each class of port has its own cursors and positions, in the one search of [VC4](VC4-low-socket-seen-from-two-ports.md). Eight ports cannot rest for a whole TIME_WAIT, so they are treated as those of a VM that can get no more:
  a call prefers a port whose last connection had a lower clock, and may take that of a closed one before it falls back to an ordinary port.
- **Tests:** `tcp_takes_the_reserved_ports_in_turn_and_leaves_the_turn_of_the_others_alone`, and `a_closed_connection_yields_its_reserved_port_to_a_call_that_the_server_will_take`.
- **Cost:** 192 bytes for each port on a host.
