# A deleted ingress rule goes on admitting at a host that is cut off, paused or restarted

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** flows that began 6 s after the deletion were delivered, though the sender's host or the gateway had it.
- **Cause:** only a stale sender was checked. A receiver that was behind waited only for packets that it would refuse.
- **Fix:** the sender applies the receiver's rules too, and a receiver that is behind obeys its objection. [J3](J3-cut-off-host-refuses-too-much.md) has the design and its cost.
- **Test:** `a_deleted_rule_admits_no_call_at_a_host_that_has_missed_that`, and the three after it.

**The first fix,** as in c05c9346, had each packet that may open a flow say when its sender last saw any permission taken away. A receiver with an older version held it. That refused far too much.

The header is full, and a longer one would not be read by the last release. These were weighed:

| option | why not |
|---|---|
| Hold whenever the sender's version is higher | Hosts hear of new VMs late on purpose, so most new connections of a busy tenant would wait. It remains the rule for a packet with no room for the two bytes. |
| One more mark | It cannot carry a version. |
| The sender applies the receiver's rules | It doubles each new flow's work, and the receiver's log would lose its drops. |

Earlier releases take the two bytes for Ethernet padding, and strip them.
