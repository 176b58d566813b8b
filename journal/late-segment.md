# Register item 5: a late segment reached a NAT port's next user

**How it showed.** With random sequence numbers, 3 in 65,536 passed. The VM's TCP then discarded them.

**Cause.** A young flow checked only the high half of the acknowledgement.

**Fix.** A segment must also acknowledge exactly what the VM has sent, or lie within 1 MiB of the next that is due. By arithmetic
about one in 40 million now passes. That applies only to a flow that has changed since the host last started or took in flows,
because older numbers may be out of date.

None at all is not possible while ports are used again: a late segment whose two numbers both fit is, byte for byte, one of the
new connection.

**Test.** `a_late_segment_does_not_pass_for_acknowledging_about_the_right_number`.

**Cost.** A segment that is over 1 MiB out of order, and acknowledges less than all, is dropped and sent again.
