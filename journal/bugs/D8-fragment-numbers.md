# D8: fragments of different datagrams got one identification (partly open)

**How it showed.** Datagrams sent as 1 and 513 left with the same number. So did those of two VMs behind a third that forwards.
And when a port forward came or went, its address's numbers were dealt again at once.

**Cause.** The gateway folds the VM's own number into its share. A forward's share went by its rank among all forwards.

**Fix.** The host numbers such datagrams in turn for each destination, and later fragments follow their first. Forwarded addresses
are shared by VM, in one of eight zones that the count of VMs chooses, so a change moves all to numbers that nobody had. If a zone
comes back within a minute with other VMs, fragments are dropped until that is over.

A VM's numbers are now those of its largest range on the address, and not of its first: 2,560 for a router's first ten VMs, and more for one that has grown.
A first range that rested after a restore used to leave its packets with numbers outside its share; one that rests is now passed over.

After that many datagrams to one destination a number comes again. That does harm only if the receiver holds a part of the last one. A gateway knows that of every fragment that was lost in the VM, on its host or in the
underlay. So it drops the next datagrams with that number for a minute (`gateway/incomplete.rs`). If all numbers could rest so, a second of overload would stop a VM's fragments for a minute. So a sixteenth may, and beyond that the
receiver's checksum has to tell. All may for a VM that sends fragmented UDP without one.

One tenant could fill that memory, and then no other's numbers rested. Now each gets no more than it leaves free (`one_tenant_leaves_room_for_the_next`).

**Still open:** that heavy loss, a gateway that has restarted or been left meanwhile, and a loss beyond the gateway. **No fix is possible** for the last. A VM has used all its numbers within a minute, and sends one more datagram.

1. All fragments have arrived. This is ordinary use, such as NFS or a VPN, and the datagram must pass.
2. A router outside has lost one. Whichever number the datagram takes may be that one's, so it must be dropped.

No node hears of that loss before the receiver gives up, a minute later. Always dropping would hold a VM to nine fragmented datagrams a second. More numbers only move the limit: all 65,536 last for 1,092 a second, and a host without NAT
has the same problem beyond that (RFC 4963). Gateways could lend each other's VMs half of the numbers, destination by destination. That was not built: it would halve those that need no state, and let two VMs mix during an upgrade.

**Test.** `datagrams_with_different_identifications_keep_different_ones`,
`fragments_of_two_vms_that_a_third_forwards_never_share_an_identification`,
`no_identification_passes_to_another_vm_when_forwards_come_and_go`, `a_vm_has_as_many_identifications_as_its_largest_range_has_ports`,
`the_identification_of_a_datagram_that_left_incomplete_rests_for_a_minute`, `after_heavy_loss_only_a_vm_without_checksums_has_to_wait`.
Expected to fail: `no_identification_comes_again_while_a_receiver_may_hold_its_fragments`.

**Cost.** That minute of drops. A VM behind forwards has an eighth of the numbers that it had, or a sixteenth. Old and new
gateways divide them differently. After a loss, up to a sixteenth of a VM's fragmented datagrams are dropped for a minute, and all if they have no checksum and the loss was heavy.
