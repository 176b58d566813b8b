# J3, J5. A host that heard no relay refused allowed packets

- **Found by** an outside test of the fixes after 0.3.0.
- **Seen:** an open stream to a stateless port stopped when another VM's port was unbound (J3). A first datagram that fills the MTU was dropped after any change at all (J5).
- **Cause:** [F1's first fix](F1-stale-receiver-admits.md) told a receiver only that some permission had gone, and a packet without room for that counted as the worst case.
- **Fix:** the sender has the newer rules, so it applies them, and marks only a packet that they refuse. The same ends a flow that is open at the stale host, which had outlived its rule.
- **Test:** `a_host_that_has_missed_nothing_about_a_call_takes_it`, `a_flow_that_is_open_at_a_stale_host_ends_with_its_rule`, and the cases J3 and J5.
- **Cost:** a second verdict for each packet of a flow until it is answered, and for each packet to a stateless port or from a port without flows. A gateway gives one for each inbound packet until the port's host has shown that it is current. None was measured.
  A sender of 0.3.0 objects to nothing.

A trial assertion that no receiver of the sender's version passes what that objected to found one difference: a gateway does not know the private port of a stateless VM's source NAT. It leaves those answers to the host.

| option | why not |
|---|---|
| The sender drops the packet | The receiver's log would lose it, and a sender that is cut off would refuse what a new rule allows. |
| The receiver asks the sender when a permission last went | It mends J5 alone, and an older sender's silence looks like a lost answer. |
| Always two bytes after the packet | A sender without flows objects to each answer "as a call", so the underlay would fragment full-size answers. |

**Later:** [other kinds of change passed](BC1-a-host-without-relays-admits-too-much.md), and so did [open flows that a gateway did not judge](CE4-open-flows-that-no-gateway-judged.md).
