# B211: one VM could crowd out the numbers that guard another's flows

**How it showed.** In a test against [B176](B176-any-number-beside-a-fin.md). Another VM on the host has 4,200 flows with a pending FIN. The first VM's next connection then took a wrong translation.

**Cause.** All tenants shared 4,096 entries, and an entry outlasted its FIN.

**Fix.** Every flow with a pending FIN has one, until the FIN is acknowledged or the flow is gone. So the table's quotas bound them.

**Test.** `nor_does_one_beside_a_crowd` failed before.

**Cost.** About 25 bytes of memory for each such flow. No format changes.

**Attacked** by reading only. An entry is keyed by its flow's slot and goes with the flow, so there are never more than slots.
