# CF1: a stateless member's stream comes from its own address

- **Found by** an outside test of [CA12's fix](CA12-stream-leaves-by-another-address.md).
- **Seen:** After a lost table, an `ovn` member without a stateful group streamed to VMs from its own address. Their next datagram mends that, since nothing holds their tuple.
- **Cause:** That fix refuses a *new flow*, and such a port keeps none for another VM.
- **Why it stays:** Such a port keeps no flow of a direct call either. So a lost reply and the answer to a direct call are the same bytes, with the same state at their host.
  To drop both would silence every direct client of that socket for 192 s. To track the socket's direct calls during that time might work, and was not tried.
- **Test:** the case CF1, which is expected to fail.
