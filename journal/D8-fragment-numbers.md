# D8: fragments of different datagrams got one identification

**How it showed.** Datagrams sent as 1 and 513 left with the same number. So did those of two VMs behind a third that forwards.
And when a port forward came or went, its address's numbers were dealt again at once.

**Cause.** The gateway folds the VM's own number into its share. A forward's share went by its rank among all forwards.

**Fix.** The host numbers such datagrams in turn for each destination, and later fragments follow their first. Forwarded addresses
are shared by VM, in one of eight zones that the count of VMs chooses, so a change moves all to numbers that nobody had. If a zone
comes back within a minute with other VMs, fragments are dropped until that is over.

A VM's 513th datagram to one destination still has the number of its first. That matters only if a fragment of that was lost, and
the checksum then tells.

**Test.** `datagrams_with_different_identifications_keep_different_ones`,
`fragments_of_two_vms_that_a_third_forwards_never_share_an_identification`,
`no_identification_passes_to_another_vm_when_forwards_come_and_go`.

**Cost.** That minute of drops. A VM behind forwards has an eighth of the numbers that it had, or a sixteenth. Old and new
gateways divide them differently.
