# K34: one stopped VM silenced a pool's UDP after a gateway's restart

**Found by** an outside review of the documents.

**How it showed.** An open flow to a healthy member was still dropped after 40 s.

**Cause.** The gateway held every flow until all members had listed theirs, and a host gave no list for a VM that did not run.

**Fix.** [Claims](../../udp-claims.md), which has the cost. A member that has the flow waits for no other, and a stopped VM's host answers from its table.

**Test.** `a_stopped_member_silences_no_others_flows_after_a_gateways_restart`, `a_dead_host_silences_no_other_members_open_flow_whatever_becomes_of_the_gateways`, and the case K34.
