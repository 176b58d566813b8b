# CA8. A stopped member that had moved held up a pool's new UDP flows

- **Found by** an outside test of claims.
- **Seen:** After a cold migration and a gateway's restart, no flow opened for 192 s.
- **Cause:** A host took a guest for stopped only if it had run there.
- **Fix:** So is one that has not come for 3 s, if the config is current, no move is prepared and the last host has handed over.
- **Test:** `a_stopped_member_that_has_moved_holds_up_no_new_flow_after_a_gateways_restart`, and the case CA8.
