# S10: a restore into a half-full store (open)

**Found by** an outside test of the operator's tools. [The known issues](../../../docs/known-issues.md#a-restore-into-a-half-full-store) say how it shows.

**Cause,** by reading. The restore's estimate of its size is too low, and may reach the whole quota.

**Fix.** None has been tried yet.

**Test.** The case S10, which is expected to fail.
