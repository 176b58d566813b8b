# CF5: a member's socket could not call the outside

- **Found by** an outside test of [CA12's fix](CA12-stream-leaves-by-another-address.md), which caused it.
- **Seen:** After a lost table, a member's UDP socket could not call out for 192 s, although its balancer had no way to the outside.
- **Cause:** The fix took every destination for a possible client.
- **Fix:** It asks whether the listener allows that address, and whether the outside reaches the balancer.
- **Test:** `its_socket_may_call_the_outside_if_no_client_can_be_there`, and the case CF5.

**Open (CF5c).** A subport that moves to another VM's trunk counts as having lost its flows, so with no fault at all its socket cannot call a neighbour for 192 s.
The case CF5c and `its_socket_may_call_a_vm_that_has_not_called_its_balancer` are expected to fail.

**Failed attempt,** 0db4f2d3. The member's host held the datagram, and asked the peer's host whether that VM had called the balancer from that socket. Both tests passed.
But [that word was wrong in three ways](DE1-a-clients-host-vouches-wrongly.md), each of which shut a client out, so it was taken out again.

Two other designs were weighed. The subport's last host could vouch that its guest was another, which would help only subports. A mark on the datagram would rest on the same word.
