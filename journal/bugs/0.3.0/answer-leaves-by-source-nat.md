# An answer to the outside left by source NAT

**Found by** the simulator's seeds 6000024004694 and 5000024006253, at a0f4608b.

**How it showed.** A UDP client on the outside had called a floating IP, which its VM had since lost. The VM's next answer should have been dropped, and came from its router's address.

**Cause.** In both, the guest moved from a silent host, and the gateways gave the call's flow back. That flow had no run's tag. The old host then returned with a table that lacked the flow: it was torn in one seed, and in the other the guest had taken the call on a third host.
A run that takes its parent's last table removes the flows of earlier visits, and an untagged one looks like those. The table still counted as whole, so the answer opened a flow of its own.
A VM that had kept its floating IP lost the flow too. Its answers then needed an egress rule.

**Fix.** A call from the outside that the gateways give back gets the present run's tag.

**Weighed.** To keep all translated datagram flows of earlier visits would let an old call hide a later flow that the VM has opened from the same socket. To keep them only if the parent has no datagrams leaves the bug for a parent that has some.

**Cost.** Such a flow now goes before a late table's on the same tuple. If that one was a later call to another floating IP, which the VM had yet to answer, the answer is dropped until the client sends again.

**Test.** `a_late_table_that_lacks_a_resumed_call_from_the_outside_does_not_end_it`, and both seeds.
