# W32: a stolen host could hide a restore from a cut-off gateway

**How it showed.** In a test of [R1](R1-restore-misses-agents.md)'s fix. One host answered the gateway with false signatures. Another's true one went unchecked, and the gateway went on leading an address to its former tenant.

**Cause.** The gateway checked eight signatures a round, whoever sent them.

**Fix.** It checks eight for each question. Someone who reads the underlay can still race the true answer, much as he could drop it.

**Test.** `a_thief_does_not_crowd_out_the_proof`.

**Cost.** None.

**Attacked.** A long flood with old tags did no harm (`nor_does_one_that_floods_for_long_*`). A stolen gateway's report did: [B2](B2-stolen-gateway-lifts-a-veto.md).
