# G15: whois names the wrong VM or none (open)

**Found by** an outside test of the guests' services. [The known issues](../../../docs/known-issues.md#whois-names-the-wrong-vm-or-none) say how it shows.

**Cause,** by reading. `ledger/assignments.rs` reads only a port's own `device_id`, and not its holder's or its parent's.

**Fix.** None has been tried yet.

**Test.** The case G15, which is expected to fail.
