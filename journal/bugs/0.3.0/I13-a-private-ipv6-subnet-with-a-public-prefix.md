# I13: a private IPv6 subnet with a public prefix (open)

**Found by** an outside test of isolation. [The known issues](../../../docs/known-issues.md#a-private-ipv6-subnet-with-a-public-prefix) say how it shows.

**Cause,** by reading. `pipeline/egress.rs` asks only whether some router has the source's prefix, and the gateway only for the tenant. Both should require a router on that prefix's subnet.

**Fix.** None has been tried yet.

**Test.** The case I13, which is expected to fail.
