# O1. A restart carried out an old `force-start`

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a forced member died before it had a majority. When it was started much later, it closed the store and retired every machine that had joined since.
- **Cause:** the saved order did not say which state of the store it was for.
- **Fix:** the order keeps where the longest known Raft log ended. The leader's supervisor notes in the store where the epoch or the list of agents last changed (`store/backup/milestone.rs`). An order from before that is dropped. The order's file is now written in one step.
- **Test:** `a_forced_start_that_the_store_has_outlived_retires_nobody`.
- **Cost:** two more reads by the leader's supervisor every 250 ms, and one write after each change of the fleet.

Saving the epoch in the order was the first idea, but a member without a majority cannot read it. Dropping the order on meeting a majority would miss a member that was only cut off, or that is needed to make one again.
A late order that finds the same epoch and agents is still obeyed, since it may have lost writes. So is one that 0.3.0 saved, and one that comes within 250 ms of the first change.

An outside test then showed that the very first note, after an upgrade, could drop a fresh order. That note now has no date; no test in the project shows it.
