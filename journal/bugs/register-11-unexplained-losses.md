# Register 11: a stream that stalled, and two first packets that were lost

**How it showed.** Once each. At `89890a2` a Linux stream stalled for 15 s, after one gateway was cut off and the other killed. At `7250d35` a first packet was lost outside
any fault. At `a608fe2` 1 of 20 new flows was lost 5 s after both gateways had rebooted in an outage, on a busy machine.

**Cause.** None is proved, as no record shows the drops.

- The stream's faults were played 36 times on 150 flows of datagrams, which do not back off. All flows were answered within 0.2 s of the kill. That leaves TCP's own
  back-off as the likely cause: a segment that is lost for 6.2 s is next sent at 12.6 s.
- The reboots were played 40 times, with 20 new flows after each, and none failed. One earlier run lost its packet to the [ceiling](../../docs/internals/datapath.md#nat) of 512 flows to one server.
- Two things do lose a first packet without a fault. An agent drops what has waited 100 ms for it, and there was [F10](F10-overtaken-datagram.md).

**Fix.** That of F10.

**Test.** `no_first_packet_is_lost_after_both_gateways_have_rebooted_in_an_outage`, and the two ignored ones in `crates/cli/tests/linux/flows.rs`.

**Cost.** None.
