# S5: a supervisor that was killed while it started etcd lost its rollback guard

**How it showed.** With one member dead, another's supervisor was killed ten times at random moments. In one of ten such loops it then waited for an operator, and the store had no majority.

**Cause.** It deleted the guard and renewed the seal, started etcd, and only then the process that writes the next guard. A kill in those 10 to 20 ms left no proof.

**Fix.** That process starts first, and the guard is emptied between it and etcd. A disk whose log is proved keeps its guard until then, and its seal,
also if it starts on probation.

**A hole beside it.** That process allows one close of the log, which is etcd's. If etcd ended before it had opened the log, a tool that put an old one back passed for it,
and the old disk got a guard and started beside a member that lacked its writes. The process is now told where the log ended at the start, and writes no guard for a shorter one.

**Test.** `a_supervisor_that_ends_while_it_starts_etcd_restarts_beside_a_dead_member`, `so_does_one_that_ends_while_it_begins_a_probation`, `a_rollback_before_etcd_has_opened_its_log_does_not_start`.

**Cost.** None.
