# DE1, DE1b and DE4. A client's host said that it was no client

- **Found by** an outside test of [the attempt at CF5c](CF5-member-cannot-call-out.md), which caused them.
- **Seen:** After a lost table, a member's stream left by its own address and held the tuple. All 50 of the client's next datagrams were dropped as `tuple_taken`.
- **Cause:** The client's host vouched for a socket if it had no flow to the VIP. It has none for a port without port security that calls by way of a middlebox (DE1),
  for a client that calls a VM which forwards to the VIP (DE1b), or for a guest that has booted since its host lost its table too (DE4).
- **Fix:** Nobody is asked any more, so the socket waits again.
- **Test:** the cases DE1 and DE4.
