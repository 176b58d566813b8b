# K36: a forwarding VM's move or boot stopped its neighbours' UDP for 192 s

**Found by** a reading of the documents, and then played as X18.

**How it showed.** After a live migration of a VM that forwards for its neighbour, none of that neighbour's new UDP flows reached the outside.

**Cause.** A table waits 192 s from its term for flows that it may have handed back. Every move and boot began that time again, although nothing was lost.

**Fix.** A handover carries the term's age, unless a flow finds no room. A boot keeps it if the port has had no other host, and its last table was whole. A member's wait for balanced UDP counts from the same time, so a later move no longer begins that again.

**Test.** `a_vm_that_has_lost_no_flow_forwards_a_neighbours_datagrams_after_its_boot_or_move`.

**Cost.** One optional field. A move from 0.3.0, and a boot of a port that has had another host, still wait.
