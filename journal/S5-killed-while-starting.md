# S5: a supervisor that was killed while it started etcd lost its rollback guard

**How it showed.** With one member dead, another's supervisor was killed ten times at random moments. In one of ten such loops it then waited for an operator, and the store had no majority.

**Cause.** It deleted the guard and renewed the seal, started etcd, and only then the process that writes the next guard. A kill in those 10 to 20 ms left no proof.

**Fix.** That process starts first, and the guard is emptied between it and etcd. A disk that is wholly proved keeps its guard until then, and its seal.
One that starts on probation still has the gap.

**Test.** `a_supervisor_that_ends_while_it_starts_etcd_restarts_beside_a_dead_member`.

**Cost.** None.
