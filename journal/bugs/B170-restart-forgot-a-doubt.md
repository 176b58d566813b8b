# B170: after a reboot and a restart, a host vouched for a move that it had missed

**How it showed.** By reading [B50](B50-move-back-beside-a-dead-gateway.md)'s fix, and then in a test. A former host serves a guest unasked, reboots, hears of the move, and restarts its agent.
Its pulls then cleared the old host's doubt, and the guest's UDP got a second translation when it fell back.

**Cause.** The reboot's doubt about the prepared binding is saved. But it was settled as soon as the old host said that it had never yielded, which proves nothing about a former host. From then on only the agent's memory had it.

**Fix.** A host that has had an earlier binding keeps that doubt until the guest comes. The model does the same.

**Test.** `nor_does_one_that_has_rebooted_and_restarted_since` failed before.

**Cost.** If a former host reboots while a move to it is prepared, the switchover takes one more round trip. No format changes.

**Attacked** with 64 mixes of a restart, a rollback, a second move, a dead old host, a silent gateway and an outage after that reboot. The same connections survived with and without the fix.
