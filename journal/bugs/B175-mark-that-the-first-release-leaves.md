# B175: a move away from 0.1.0 could end a connection that had C60's mark

**How it showed.** By asking what becomes of [C60](C60-socket-connected-on-an-island.md)'s mark after a rollback, and then in a test of the copy. No agent of 0.1.0 was run.

**Cause.** Release 0.1.0 never clears the mark, nor that of a doubtful flow. It even sets the first by itself, when the VM answers a wrong ACK with a reset.
An upgrade in place then only checks the next segment against numbers that 0.1.0 has kept current. But in a live migration it sends no flow again for its numbers alone.
So a busy connection came to an upgraded host with the mark and with the numbers of the first copy, and all its segments were dropped.

**Fix.** If the copy ahead has a marked TCP flow, the final pull asks for the whole table. Clearing the marks instead would trust flows that nothing has proved.

**Test.** `a_flow_that_the_first_release_leaves_marked_comes_with_its_latest_numbers` failed before.

**Cost.** Such a switchover takes as long as one without a copy ahead, also between upgraded hosts. No format changes.
A flow that another table had contradicted before the rollback passes under 0.1.0, and is dropped again after the upgrade.

**Attacked** by taking the fix out, which the test catches, and in the simulator. No agent of 0.1.0 was run for this either.
