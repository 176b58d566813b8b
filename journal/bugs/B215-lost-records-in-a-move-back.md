# B215: a host that had lost its records did not doubt a move back

**How it showed.** In a test against [B173](B173-guest-that-started-during-the-move.md). A move to a former host is pending, and A loses its rollback guard while the guest keeps its device.
The guest leaves for that host, which has missed the move, and falls back after 200 s. Its UDP got a second translation.

**Cause.** Such a stay may belong to the rollback's binding, and its record then has no room for the mark *unfenced*. The walk allows for that, but the stay's own host took it for fenced, and let its wait run out.

**Fix.** It counts as unfenced until this agent has seen every gateway answer a whole table.

**Test.** `nor_does_it_if_its_host_has_lost_its_records` failed before. `a_host_that_loses_its_records_during_a_move_back_opens_flows` guards the cost.

**Cost.** Those of [C42](C42-host-that-missed-the-move.md) and [C60](C60-socket-connected-on-an-island.md) now also fall on such a guest. No format changes.
With B210 to B215, 8,300 seeds from 75,000,000 and 75,100,000 gave no wrong answer. 19 lost a connection, and each does so without these fixes too.

**Attacked** with 1,000 histories of B173, B213 and this bug. They have restarts, a second loss of records, or gateways that reboot or are silent, at four points, and a guest that stays away up to 400 s after the rollback.
None gave a second translation, and over 120 do without B213 and B215. In 96 more, with a dead host or rebooted gateways, these two fixes cost no further connection. The model now has this rule.
