# S13: `wait` left out the agents of a relay that one server did not reach

**Found by** an outside test of the operator's tools.

**How it showed.** It exited with 0 while a connected host lacked the change.

**Cause.** To that server they were absent, and the command asked no other.

**Fix.** If any agent is absent, the command also waits at each server that has it as connected.

**Test.** `status_and_wait_go_by_the_servers_that_reach_every_relay`, and the case S13.

**Left.** `GET /meshgate/v1/wait` at one server still lists such agents as absent. To that server, a relay that it does not reach is like a dead one, and an agent there like a dead agent. To wait for those would make two faults stop every `wait`. So it names them. The case S13b is expected to fail.
