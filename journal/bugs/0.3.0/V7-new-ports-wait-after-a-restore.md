# V7: new ports wait after a restore (open)

**Found by** an outside test of the fixes to released addresses. [The known issues](../../../docs/known-issues.md#new-ports-wait-after-a-restore) say how it shows.

**Cause,** by reading. The guard that S4 brought waits for every enrolled host, since the restored store cannot say which had the erased ports. 0.3.0 did not wait.

**Fix.** None has been tried yet.

**Test.** The case V7, which is expected to fail.
