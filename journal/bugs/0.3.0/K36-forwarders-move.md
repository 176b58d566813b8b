# K36: a forwarding VM's move or boot stopped its neighbours' UDP for 192 s

**Found by** a reading of the documents, and then played as X18.

**How it showed.** After a live migration of a VM that forwards for its neighbour, none of that neighbour's new UDP flows reached the outside.

**Cause.** A table waits 192 s from its term for flows that it may have handed back. Every move and boot began that time again, although nothing was lost.

**Fix.** A handover carries the term's age, unless a flow finds no room. A boot keeps it if the port has had no other host, and its last table was whole. A member's wait for balanced UDP counts from the same time, so a later move no longer begins that again.

**Test.** `a_vm_that_has_lost_no_flow_forwards_a_neighbours_datagrams_after_its_boot_or_move`.

**Cost.** One optional field. A move from 0.3.0 still waits.

**The rest, later.** Any boot now keeps the age of the port's last table, and a binding that comes back from another host begins it again. The last host of a cold migration sends that age with its flows.
The tests are `a_vm_that_has_once_moved_forwards_a_neighbours_datagrams_after_its_boot` and `a_vm_forwards_a_neighbours_datagrams_after_a_cold_migration`.

**After an evacuation** no host has the last flows, and that age proved nothing. Now [the neighbour's host is asked](BE5-forwarder-waits-after-a-failed-move.md), which also replaced the age of a cold migration.
The test is `a_vm_forwards_a_neighbours_datagrams_after_its_evacuation`.
