# R15: active on a network that is down (open)

**Found by** an outside test of the connectors. [The known issues](../../../docs/known-issues.md#active-on-a-network-that-is-down) say how it shows.

**Cause,** by reading. A port's status does not look at its network's.

**Fix.** None has been tried yet.

**Test.** The case R15, which is expected to fail.
