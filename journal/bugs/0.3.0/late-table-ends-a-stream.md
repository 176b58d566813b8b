# A late table ended a stream between two VMs

**Found by** the simulator's seed 8000000041137, at about c627bec4.

**How it showed.** A guest booted on a host that was cut off from its last, and was migrated back. A new socket had an old one's tuple. Once its parent's table had come, the peer's answers were denied.

**Cause.** The socket had taken up the flow of the earlier visit, which kept that run's tag. [L6's fix](L6-closed-connections-come-back.md) then removed it, since the parent had not listed it.

**Fix.** Untranslated flows of datagrams are spared. Only their timers end them, and the parent's flow on the same tuple still replaces them.

**Test.** `a_late_table_ends_no_stream_that_its_guest_has_taken_up_from_an_earlier_visit`.
