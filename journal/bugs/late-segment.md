# Register item 5: a late segment reached a NAT port's next user

**How it showed.** With random sequence numbers, 3 in 65,536 passed, and all did once the new connection had sent 128 KiB. The
VM's TCP then discarded them.

**Cause.** Only a young flow was checked, and only by the high half of the acknowledgement.

**Fix.** A segment must also lie within 1 MiB of the next that is due, or acknowledge what the VM has sent: exactly while the flow
is young, and later to within 16 MiB. By arithmetic one in 40 million now passes a young flow, and one in 230 an older one. That
applies only to a flow that has changed since the host last started or took in flows, because older numbers may be out of date.

[N25](N25-late-segment-that-fits.md) has since narrowed that. The fragments in this item were mended with [D8](D8-fragment-numbers.md), as
`no_identification_passes_to_another_vm_when_forwards_come_and_go` shows.

None at all is not possible while ports are used again: a late segment whose two numbers both fit is, byte for byte, one of the
new connection.

**Test.** `a_late_segment_does_not_pass_for_acknowledging_about_the_right_number`.

**Cost.** A segment that is far out of order in both numbers is dropped, and sent again.
