# CF1: a stateless member's stream comes from its own address

- **Found by** an outside test of [CA12's fix](CA12-stream-leaves-by-another-address.md).
- **Seen:** After a lost table, an `ovn` member without a stateful group streamed to VMs from its own address. Their next datagram mends that, since nothing holds their tuple.
- **Cause:** That fix refuses a *new flow*, and such a port keeps none for another VM.
- **Fix:** While flows may be missing, such a port keeps flows for its members' sockets, as a stateful one does. A direct call then has one, and a lost reply has none.
- **Wrong guess:** that the two are the same bytes with the same state, so that only silencing every direct client would do. The state can be made to differ.
- **Cost:** For those 192 s, such a socket [speaks first](CF5-member-cannot-call-out.md) only as a stateful one may, and its direct calls take room in the table.
- **Test:** `a_member_that_keeps_no_flows_answers_direct_calls_but_sends_no_lost_stream`, and the case CF1.
