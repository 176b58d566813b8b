# CE6: a guest that falls back to a host without relays is cut off (open)

**Found by** an outside test of [BC3's fix](BC3-called-off-move-at-a-stale-host.md).

**How it showed.** A guest ran on its new host for 0.1 s and fell back, and the move was called off. None of its connections worked until its old host heard a relay.

**Cause.** The new host had frozen the port there. BC3's fix only lets a port that still serves accept a later generation. A frozen one serves again only under a binding from its config.

**No fix was attempted.** The host would have to take up the rollback's binding on a peer's word, and undo that if the config refutes it. Its datagrams through NAT would still wait for the store.

**Test.** The case CE6 is expected to fail.
