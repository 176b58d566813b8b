# R12: metadata times out in some guests (open)

**Found by** an outside test of the connectors. [The known issues](../../../docs/known-issues.md#metadata-times-out-in-some-guests) say how it shows.

**Cause,** by reading. The proxy withholds each acknowledgement until Nova has answered, so that a guest learns of a dead proxy.

**Fix.** None has been tried yet.

**Test.** The case R12, which is expected to fail.
