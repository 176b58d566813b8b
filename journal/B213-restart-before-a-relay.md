# B213: a restart before a relay had answered undid B173

**How it showed.** In a test against [B173](B173-guest-that-started-during-the-move.md). The guest starts during a move back, and its agent restarts before a relay has confirmed the config.
The next agent hears a relay, but the guest got a second translation when it fell back.

**Cause.** An agent took any whole table that it found for one that the last had judged.

**Fix.** A stay that still awaits config has not been judged, and is once a relay answers.

**Test.** `nor_does_it_if_its_agent_restarts_before_a_relay_answers` failed before.

**Cost.** B173's now also falls on such a guest. No format changes.
