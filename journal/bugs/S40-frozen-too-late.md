# S40: a test's frozen leader went on saving writes

**How it showed.** `the_supervisors_replace_a_failed_leader_but_not_one_whose_supervisor_alone_is_frozen` counted no election, in 5 of 42 runs on four overloaded cores.

**Cause.** The rig's. `kill` returns before a process has stopped: SIGSTOP goes to one thread, and the others work on until that one has had a core.
The leader saved the write that should have had to wait for an election.

**Fix.** The rigs wait until the process has stopped. No limit, wait or assertion has changed.

**Test.** That one, which then passed 84 of 84 runs under the same load.

**Cost.** None.
