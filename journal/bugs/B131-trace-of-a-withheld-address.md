# B131: a trace passed a packet that the gateway drops

**How it showed.** In a review of [B73](B73-host-with-the-release.md)'s second fix. A gateway did without an address, yet traced a packet for it to the former VM's host.

**Cause.** The trace has its own copy of the checks, and lacked the new one.

**Fix.** It has that check, and says `outdated`. No cost.

**Test.** `a_trace_shows_that_a_gateway_does_without_an_address` failed before.
