# D8: fragments of different datagrams got one identification (partly open)

**How it showed.** Datagrams sent as 1 and 513 left with the same number. So did those of two VMs behind a third that forwards.
And when a port forward came or went, its address's numbers were dealt again at once.

**Cause.** The gateway folds the VM's own number into its share. A forward's share went by its rank among all forwards.

**Fix.** The host numbers such datagrams in turn for each destination, and later fragments follow their first. Forwarded addresses
are shared by VM, in one of eight zones that the count of VMs chooses, so a change moves all to numbers that nobody had. If a zone
comes back within a minute with other VMs, fragments are dropped until that is over.

A VM's numbers are now those of its largest range on the address, and not of its first: 2,560 for a router's first ten VMs, and more for one that has grown.
A first range that rested after a restore used to leave its packets with numbers outside its share; one that rests is now passed over.

**Still open.** After that many datagrams to one destination a number comes again, as it does after 65,536 without NAT (RFC 4963). That matters only if a fragment
was lost, and the checksum then tells, if there is one. The 513th datagram within a receiver's minute can take one of its VM's numbers, take another VM's, or be dropped.
Dropping would hold a VM to nine fragmented datagrams a second, loss or no loss, and was not built. Numbering at the gateways would give up that two VMs never mix, whenever one restarts.

**Test.** `datagrams_with_different_identifications_keep_different_ones`,
`fragments_of_two_vms_that_a_third_forwards_never_share_an_identification`,
`no_identification_passes_to_another_vm_when_forwards_come_and_go`, `a_vm_has_as_many_identifications_as_its_largest_range_has_ports`.
Expected to fail: `no_identification_comes_again_while_a_receiver_may_hold_its_fragments`.

**Cost.** That minute of drops. A VM behind forwards has an eighth of the numbers that it had, or a sixteenth. Old and new
gateways divide them differently.
