# A flow changed members after a fall back from a run without a name, and a move

**Found by** a script of the history of the simulator's seed 7000024006465.

**How it showed.** A member migrated to a host without the hook, took a UDP flow there, fell back, and moved to a third host. That host said for sure that it lacked the flow, and another member got it.

**Cause.** Such a run freezes no table, so its parent's host only doubts for 192 s that it has all flows. That doubt did not go with the table. Nor did it arise if one write both rolled the move back and bound the port elsewhere.

**Fix.** A handover carries the doubt, in the field for a silent last host. A host also doubts when one successor replaces another while its own table is not frozen.

**Cost.** A member's next host is unsure for 192 s too. New flows then wait if a witness is not whole.

**Test.** `a_member_that_falls_back_from_a_run_without_a_name_and_moves_on_keeps_the_flows_of_that`.
