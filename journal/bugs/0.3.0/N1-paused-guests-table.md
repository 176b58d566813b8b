# N1: a paused guest's table stayed on the old host after its move

**Found by** an outside test of NAT.

**How it showed.** Two paused guests were live-migrated, and the emptied host was rebooted. None of their 6 TCP connections went on.

**Cause.** A run pulled its parent's table only at the guest's first frame, and QEMU sends none for a paused guest.

**Fix.** It also pulls once the store has confirmed, after the run began, that its binding is active. The old host has stopped serving by then, so the table is final. It is not released until the guest speaks. If the port is bound elsewhere first, as after an activation that came too early, the run takes it again.

**Test.** `a_paused_guest_needs_nothing_from_the_hosts_that_it_has_left`, and `a_table_that_was_taken_before_its_guest_came_is_taken_again_if_the_port_has_been_away`.

**Cost.** A move that is activated and then taken back counts as a fall back, so that guest's UDP needs a term and the gateways.

**Not taken.** Going by the config alone: a host that had missed a move would freeze the table of a guest that still runs elsewhere.
