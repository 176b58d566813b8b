# T3-5. A kill just after a run's report was taken reset its connections

- **Found by:** an outside test of restarts around moves.
- **How it showed:** a move's new host was killed as QEMU started there, and restarted with all its files. When the guest came, all its TCP connections through NAT were reset.
- **Cause:** a report is believed once. The agent marked it as taken, and only then did the datapath save whose table the run needs. That gap grows with the flows of an earlier visit, which are first set aside.
- **Fix:** the agent writes the marked report as a draft, tells the datapath, and then renames the draft. No frame passes in between, so a start that is believed again has done nothing yet.
- **Test:** `an_agent_that_is_killed_before_it_has_saved_a_start_leaves_that_to_the_next`.
