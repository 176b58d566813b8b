# Z3: during an upgrade, a deleted port is billed to no project (open)

**Found by** an outside test of upgrades.

**How it shows.** A guest project's port on a host of 0.3.0 is deleted while one API server is down, before that has read its meter. That server bills its bytes to the project `""`. The others have the right one.

**Cause.** [The fix for P4](P4-deleted-port-billed-to-nobody.md) takes the project from the meter, and 0.3.0 records none.

**Fix.** None was attempted. The ledger could save every port's project when it first sees that port. One that came and went while the server was down would still be known only to the other ledgers.

**Test.** The case Z3.
