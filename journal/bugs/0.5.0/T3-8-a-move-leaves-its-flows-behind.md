# T3-8. One lost datagram leaves a moved VM's flows on its old host (open)

- **Found by:** an outside test of the limits.
- **How it showed:** half a second of loss at a move's activation left 8,000 flows on the old host for over 10 minutes. Another VM there could open only 2,048 connections.
- **Cause:** the new host says only once that it has taken them, and does not save that it has yet to.
- **Fix:** none yet. It could repeat that until it is acknowledged.
- **Test:** [the known issue](../../../docs/known-issues.md#a-move-leaves-its-flows-behind) names it.
