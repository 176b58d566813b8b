# T1: a host enrolled after a restore cut itself and another host off

**How it showed.** Both lost nearly all traffic through a gateway, and their replay windows too. A stolen host could do the same with other lanes.

**Cause.** A fleet fills one long run of the table of peers. A peer whose home was inside it found its 8 neighbours taken, and evicted one.

**Fix.** A peer has 32 choices, each drawn anew from its id. The trial fix used one random stride, and a short stride stays inside the run:
one of 200 epochs still evicted, at the new table's size. A slot's key is now the whole id, so no two hosts share one. Since [T3](T3-replay-after-reboot.md), an eviction costs a handshake, and admits no replay.

**Test.** `a_host_that_is_enrolled_after_a_restore_takes_no_other_hosts_window`, `a_stolen_hosts_lanes_take_no_other_hosts_window`.

**Cost.** None.
