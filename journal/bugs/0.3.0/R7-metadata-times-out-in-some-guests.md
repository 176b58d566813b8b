# R7: metadata times out in some guests (open)

**Found by** an outside test of the connectors. [The known issues](../../../docs/known-issues.md#metadata-times-out-in-some-guests) say how it shows.

**Cause,** by reading. The proxy's device has an MTU of 1,500, and nothing lowers the MSS to the network's.

**Fix.** None has been tried yet.

**Test.** The case R7, which is expected to fail.
