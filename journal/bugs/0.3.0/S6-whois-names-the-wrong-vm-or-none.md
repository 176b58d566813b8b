# S6: whois names the wrong VM or none (open)

**Found by** an outside test of the operator's tools. [The known issues](../../../docs/known-issues.md#whois-names-the-wrong-vm-or-none) say how it shows.

**Cause,** by reading. The log counts a time as covered if its server has the store, whatever the gateways have applied. Waiting for every gateway would make each answer uncertain beside a dead one.

**Fix.** None has been tried yet.

**Test.** The case S6, which is expected to fail.
