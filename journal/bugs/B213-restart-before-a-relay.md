# B213: a restart before a relay had answered undid B173

**How it showed.** In a test against [B173](B173-guest-that-started-during-the-move.md). The guest starts during a move back, and its agent restarts before a relay has confirmed the config.
The next agent hears a relay, but the guest got a second translation when it fell back.

**Cause.** An agent took any whole table that it found for one that the last had judged.

**Fix.** A stay that still awaits config has not been judged, and is once a relay answers.

**Test.** `nor_does_it_if_its_agent_restarts_before_a_relay_answers` failed before.

**Cost.** B173's now also falls on such a guest. No format changes.

**Attacked** with two restarts in a row, and with the histories of [B215](B215-lost-records-in-a-move-back.md). None got through. The model lacked this rule and B173's, and now has them.

Seed 3500075000455 lost a connection in one build between these fixes and their merge. The guest connects one socket on both sides of a cut, and the flow stops after the walk has met the earlier one, as [C41](C41-offers-and-doubts.md) intends.
The seed is clean now, with and without B210 to B215, but only because its history has changed.
