# X9: what the first fixes cost

**How it showed.** The first fixes were measured together, once. With 300 idle hosts, relays used 22% more CPU, agents 75% more, and there were 90% more TCP segments.
Among 3,000 tenants, a binding took 4.9 ms of CPU instead of 1.8.

**Cause.** The first is the echoes by which a host knows its config to be current ([C1](C1-crash-loop.md), [C2](C2-late-batch.md)). The second is the search for
a port with the same device name ([A1](A1-shared-device-name.md)).

**Fix.** That search, which scanned every tenant, now uses an index. The echoes stay.

**Test.** None. [The performance page](../figures-0.2.0.md#what-the-fixes-cost) has what all the fixes cost together.

**Cost.** The echoes, which were reckoned at 0.13 more relay cores for 4,000 hosts.
