# CF5: a member's socket could not call the outside

- **Found by** an outside test of [CA12's fix](CA12-stream-leaves-by-another-address.md), which caused it.
- **Seen:** After a lost table, a member's UDP socket could not call out for 192 s, although its balancer had no way to the outside.
- **Cause:** The fix took every destination for a possible client.
- **Fix:** It asks whether the listener allows that address, and whether the outside reaches the balancer.
- **Test:** `its_socket_may_call_the_outside_if_no_client_can_be_there`, and the case CF5.

**CF5c.** A subport that moves to another VM's trunk counts as having lost its flows, so with no fault at all its socket could not call a neighbour for 192 s.
A client's host has a flow for each stream. So the member's host now holds the datagram, and asks the peer's host whether that VM has called the balancer from that socket.
That costs one round trip, and serves after a lost table too. Tests: `its_socket_may_call_a_vm_that_has_not_called_its_balancer`, and the case CF5c.

Two other designs were weighed. The subport's last host could vouch that its guest was another, which would help only subports. A mark on the datagram would need no wait,
but the header has no value left, and 0.3.0 ignores a mark that it does not know.

**Open.** If the peer's host has lost its flows too, or is silent, nobody who can be reached knows, so no right answer is possible without the wait.
`its_socket_may_call_a_vm_that_has_lost_its_flows_too` is expected to fail. For a peer on the outside, all gateways could be asked for their notes. That was not attempted.
