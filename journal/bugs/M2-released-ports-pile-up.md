# M2: a gateway remembered every NAT range that had been given up

**How it showed.** In the search for [M1](M1-memory-after-a-checkpoint.md), a gateway's heap grew by about 300 bytes for each VM that was deleted.

**Cause.** A gateway notes who last had each run of ports, in case a restore follows within 4 minutes. It dropped old entries only at a restore, or when those ports were given up again.
So only the number of ranges in the public pool bounded it, which can be millions.

**Fix.** It drops those that have rested, once in each such time.

**Test.** `no_agent_grows_with_the_vms_that_it_has_seen`. Two gateways held 0.86, 1.58 and 4.20 MB after 4, 24 and 96 hours, and now hold 0.74 at each.

**Cost.** One pass over the last 8 minutes' releases, every 4 minutes.

**Attacked.** In a unit test of one gateway, with 500 random histories of 30 releases and a restore. Exactly the 2,699 ranges from the last 4 minutes rested, wherever the passes fell. Beside a lagging gateway, see [B202](B202-lag-counted-short.md).
