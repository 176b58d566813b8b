# B4-6. A guest's stream reaches the owner's floating IP (open)

- **Found by:** an outside test of this release's fixes.
- **How it showed:** a router on a shared network gave up its address, and its owner took that as a floating IP at once. Its VM got all datagrams of a stream to which a guest project's VM had subscribed.
- **Cause:** a tenant gets its own address back without a rest, although guests' VMs had ports on it. [Their ranges rest](T3-4-nat-ports-change-projects-early.md), but only a grant of NAT ports looks at those.
- **Fix:** none yet.
- **Test:** the cases B4-6a to B4-6c, as expected failures.
