# N2: a booted guest's UDP socket was taken for the last life's

**Found by** an outside test of NAT.

**How it showed.** A VM was stopped, got a floating IP and was started. Its socket on port 5060 left from the router's address for good. A new VM on an old port reached nobody for 189 s.

**Cause.** A boot kept the last life's datagram flows as live ones.

**Fix.** A boot marks them, in a bit that only TCP had used. The guest's first datagram clears the mark, or opens a new flow if the config would not give it the old one. The old public port is then [reserved](N7-public-end-led-elsewhere.md).

**Test.** `a_booted_guests_socket_is_translated_by_the_present_config`.

**Cost.** A test of one bit for each packet from a VM.

**Not taken.** Reserving every such port at the boot would give each fixed socket a new public port at each hard reboot.
