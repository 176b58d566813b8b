# S12: a router answers for its former address (open)

**Found by** an outside test of the operator's tools. [The known issues](../../../docs/known-issues.md#a-router-answers-for-its-former-address) say how it shows.

**Cause,** by reading. 0.2.0 keeps `Router::public_address` as an unknown field, and nothing compares it with the gateway's address afterwards.

**Fix.** None has been tried yet.

**Test.** The case S12, which is expected to fail.
