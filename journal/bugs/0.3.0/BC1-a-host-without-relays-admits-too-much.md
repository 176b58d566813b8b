# BC1, BC2, BC5 and BC6. A host without relays admits too much

- **Found by** an outside test of the fixes to stale hosts.
- **Seen:** [The known issues](../../../docs/known-issues.md#a-host-without-relays-admits-too-much) say how it shows. It is open.
- **Cause,** as read in the code: BC1 and BC5 are regressions of 465db3cf, which replaced a stale receiver's blanket hold by its sender's objections. A gateway objects only by the firewall, and judges by its own translation (`gateway/config/objections.rs`).
  BC2: `trailer_for` leaves the objection off a member's TCP data. BC6: probably only the receiver checks a broadcast's private VLAN.
- **Tried:** 476d3294 is meant to mend BC1a, BC1b and BC2. It is not in the tree, since it was not tested in full. The rest was not attempted.
- **Test:** the cases BC1, BC2, BC5 and BC6.
