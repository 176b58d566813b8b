# A rollback to 0.4.0 lets flows to a stale host pass again

- **Found by** a review of the floor.
- **Seen:** one end's host lacks a rule's deletion. The other's has it, and is rolled back to 0.4.0. Connections that the deletion had ended pass again.
- **Cause:** release 0.4.0 takes a flow that was validated since the last revocation for one that both ends allow, and objects to none of its packets. Later releases validate only their own end.
- **Fix:** a flow between two ports keeps its older version until the peer's host has shown the last revocation.
- **Test:** `a_flow_with_a_stale_host_is_not_saved_as_validated_by_the_version_that_it_lacks`, and the case `rollback-beside-a-stale-host`.
- **Cost:** until then, each of that flow's packets that the cache does not serve is judged by the rules again.
- **Not built:** a refusal by `check-rollback`. It reads only the store, which does not know which hosts are stale, and a host could fall behind just after it.
