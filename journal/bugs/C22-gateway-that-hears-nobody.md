# C22: a gateway on an old disk entered service while it heard nobody at all

**How it showed.** Simulator seed 5000002004064 at 61ac8e0, `early-reuse`. When such a cut heals, the gateway forwards on its old disk until a
witness's answer comes, which can take 250 ms.

**Cause.** It waited for [witnesses](R2-old-gateway-disks.md) for a fixed number of rounds, whether or not it could reach any agent.

**Fix.** It also waits for a first answer. Until then it could deliver nothing anyway. An agent of 0.1.0 answers no question, so four rounds
after any agent has spoken count too.

**Test.** `a_gateway_that_reaches_nobody_stays_out_until_a_witness_has_answered` failed before.

**Cost.** Without the store, a gateway that is up before every other agent serves up to 250 ms after the first, or 1 s if that has 0.1.0.
