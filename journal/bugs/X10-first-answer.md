# X10: a false accusation of the simulator

**How it showed.** Seed 700075843 was `mistranslated`: a held UDP reply outlasted its floating IP, and left by source NAT.

**Cause.** It was the guest's first answer, and left after the floating IP had been removed, on a host that had no table yet. No
translation had been chosen for it, and to the outside it is a new connection.

**Fix.** The check excuses that one case (`checks/connections.rs`). The datapath is unchanged.

**Test.** None of its own: the seed has since moved.

**Cost.** None.
