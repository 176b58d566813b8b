# G2: a short cut from the store billed a VM to nobody for good

**Found by** an outside test of the guests' services.

**How it showed.** A server that first read a port's meter before it had heard of the port never gave it a project.

**Cause.** A series got its project once, when it was made.

**Fix.** A series begins without one. After each reading, every port without one is looked for in the store, in [its meter](P4-deleted-port-billed-to-nobody.md) and among the deleted ports. That mends the ledgers of 0.3.0 too.

**Test.** The case G2. Every test of usage takes this path.
