# L12: an edit of a monitor sent connections to the backup

**Found by** an outside test of load balancers.

**How it showed.** A healthy primary's page took 0.6 s. After an edit of the delay, the backup got 26 connections.

**Cause.** The edit erased the verdict, a host said nothing during a first check, and choosers took that for its death.

**Fix.** A verdict outlasts an edit of times and counts. During the first check after a restart, a move or a new monitor, the host answers `Checking`, and connections wait. Older choosers ignore that message.

**Test.** `a_backup_gets_no_connection_during_a_healthy_members_slow_first_check`.

**Cost.** If such a member hangs just then, the connections that draw it wait for up to one timeout.

**Not taken.** Answering so for a new member too would stall a share of all connections whenever a VM is added before it has booted.
