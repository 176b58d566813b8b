# K68: a member that had been out for 0.28 s got a connection (open)

**Found by** the simulator, in seed 7000031001245 of 0.3.0.

**Cause.** It was not traced, and the check may be at fault. The workload has changed, so that seed needs 0.3.0's simulator.

**Fix.** None was attempted, and there is no test.
