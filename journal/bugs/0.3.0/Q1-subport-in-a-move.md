# Q1: a subport that joined during a live migration lost its TCP connections

**Found by** an outside test of the core under load.

**How it showed.** A subport was added while the guest's memory was copied. After the move its TCP connections through NAT were dead.

**Cause.** The new host gave every late subport a run of unknown start, so it never asked the parent run for that port's table.

**Fix.** While the guest has yet to come to a run, a new subport gets the parent that the trunk's own table lacks.

**Test.** `a_subport_that_joins_while_its_guests_memory_is_copied_keeps_its_connections`.

**Cost.** None. A host that hears of the subport only after the guest has come still counts its table as lost.
