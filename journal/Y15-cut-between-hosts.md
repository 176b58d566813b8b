# Y15: `status` does not see a cut between two hosts (open)

**How it showed.** The underlay dropped what one host sent to another. Both reached their relays and gateways, and `status` exited with 0.

**Cause.** Hosts report nothing about each other.

**Fix.** None yet. [Y14](Y14-all-is-well-without-a-way-out.md) covers a host that is cut off from all agents, if its VMs call out. A host could name the peers whose handshakes go unanswered, which was not built.

**Test.** `status_names_a_host_that_does_not_reach_another` is expected to fail.

**Cost.** None.
