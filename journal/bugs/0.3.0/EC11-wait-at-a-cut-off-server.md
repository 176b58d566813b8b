# EC11. A server that was cut off from the store judged a wait by its old copy

- **Found by:** an outside test of the operator's tools.
- **How it showed:** `meshgate wait --revision` failed for a write that was live everywhere. And it succeeded for one that a restore had undone.
- **Cause:** with a revision, `/wait` never asked the store. It answered 200, so the command asked no other server.
- **Fix:** the rule of [EC10](EC10-trace-at-a-cut-off-server.md), checked beside the wait, so that its read adds little time. And the command blames no straggler only if every server that answers lacks the revision.
- **Test:** the cases EC11a, EC11b and EC10c.
- **Cost:** a read of the store for each wait, and every 100 ms while there is a straggler. A cut-off server takes 3.5 to 4.5 s to say 503, whatever the timeout.
