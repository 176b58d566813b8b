# BC1, BC2, BC5 and BC6. A host without relays admitted too much

- **Found by** an outside test of the fixes to stale hosts.
- **Seen:** at a host that heard no relay, the outside still reached a VM whose network or interface was down (BC1), or by a forward or a floating IP that led elsewhere since (BC5).
  A member read one more window after its rule had gone (BC2). A port that had become isolated got broadcasts (BC6).
- **Cause:** [J3's fix](J3-cut-off-host-refuses-too-much.md) replaced a blanket hold by the sender's objections, which knew only the firewall. So every other kind of change passed by default.
- **Fix:** the default is a hold again. `revocation::Unjudged` takes every entry of an update for a change that the sender cannot judge, but for rules, address groups, other VMs' ports and what `Effect` knows to take nothing away. A receiver that lacks one opens no flow.
  Open flows are not held by default, since any new route would then end all of a cut-off host's connections. For those a gateway objects to a way that is down, and names the private end that it expects, in the MACs.
  TCP's data that is wholly refused gets a trailer. A sender makes no copy for a port that is isolated from it, or that takes only IP.
- **Test:** `missed_changes.rs` makes 15 kinds of change, and compares what a cut-off host delivers with what a current one does. It showed more than the reports had: open flows, a router that is down, and frames that are not IP. Also the cases BC1, BC2, BC5 and BC6.
- **Cost:** a cut-off host opens no flow after an edit of a route, a network or the port itself, also as a balancer's member. Two tests of J3 and J4 used a new route as their harmless change, and now use another port's unbinding or an unused rule's deletion.
  So it is after any permission has gone, for a sender that has since got a snapshot. A gateway routes each inbound packet until the port's host has shown that it is current. That was not measured.

| option | why not |
|---|---|
| More kinds of objection, as in 476d3294 | It left BC1c, BC1d, BC5 and BC6, and the next kind would pass again. |
| The blanket hold of c05c9346 | J3 and J4 come back: in a busy tenant some port is always being unbound. |
| The relay sorts the changes | It needs another version in every batch, and could not say which port a change concerns. |

**Remains:** between two hosts, a datagram that fills the MTU has no room for the default hold. Its sender has the same tables as its receiver, routes it and applies the receiver's rules, and the test finds no change that gets past that.
[Answers to a lost address](answers-to-a-lost-address.md) needed a fix of their own.
