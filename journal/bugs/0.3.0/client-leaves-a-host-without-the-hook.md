# A client's flow changed members after a run without a name (open)

- **Found by** the simulator's seed 7000025000183, at a21b2e58, in about 2,000 new seeds of the kind `balancers`. Only the simulator and a scripted test have shown it.
- **Seen:** a client migrated to a host without the hook, and opened a UDP flow to a load balancer there. Before that binding was activated, the port was bound to a third host, and the guest moved there. Its next datagram reached another member.
- **Cause:** that write rolls the first move back, so the third host asks only the first. The hook has passed on the first run's name, whose table is complete and lacks the flow. The client's host then counts as a whole witness, and a member that is younger than the flow has no note of it.
- **Not attempted,** for lack of time before the release. [A member's doubt](fall-back-and-move-forget-a-doubt.md) could cover a client's picks too. It would also have to arise when the first host's process has ended.
- **Test:** `a_client_keeps_the_members_that_it_has_had_without_a_name_under_a_binding_that_was_never_active` is expected to fail.
