# CF5: a member's socket could not call the outside

- **Found by** an outside test of [CA12's fix](CA12-stream-leaves-by-another-address.md), which caused it.
- **Seen:** After a lost table, a member's UDP socket could not call out for 192 s, although its balancer had no way to the outside.
- **Cause:** The fix took every destination for a possible client.
- **Fix:** It asks whether the listener allows that address, and whether the outside reaches the balancer.
- **Test:** `its_socket_may_call_the_outside_if_no_client_can_be_there`, and the case CF5.
- **Left:** A subport that moves to another VM's trunk counts as having lost its flows, so its socket still cannot call a neighbour for 192 s (the case CF5c).
