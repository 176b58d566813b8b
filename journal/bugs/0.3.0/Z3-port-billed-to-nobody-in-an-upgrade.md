# Z3: during an upgrade, a deleted port was billed to no project

**Found by** an outside test of upgrades.

**How it showed.** A guest project's port on a host of 0.3.0 was deleted while one API server was down, before that had read its meter. That server billed its bytes to the project `""`. The others had the right one.

**Cause.** [The fix for P4](P4-deleted-port-billed-to-nobody.md) takes the project from the meter, and 0.3.0 records none. The ledger noted a port's project only when it saw the deletion.

**Fix.** It notes that when it first sees the port. A server may be down because it is being upgraded, so it also takes the projects from its old log of addresses. Rows without a project are mended at the next reading.

**Test.** The case Z3.

**Cost.** A row for each port, and a pass over those at each start.

**Open.** A port that comes and goes on such a host while the server is down, which is the case Z3b. The meter, the store and that ledger then hold the same bytes whichever project had the port.
Guessing the network's owner would bill it for a guest's traffic.
