# Q2: in a pool that once had over 64 members, persistence moves others' clients

**Found by** an outside test of the core under load.

**How it showed.** A pool shrank from 70 members to 10. When one more went, 5 of the others' 183 clients changed members.

**Cause.** A member keeps its block, and a block is drawn by its members' weight.

**Fix.** A pool that goes by source draws from all its members in one step.

**Test.** `a_member_that_leaves_a_pool_which_has_shrunk_moves_only_its_own_clients`, and the case Q2.

**Cost.** Such a pick hashes every member, up to 8,192 and not 192. That was not timed. In a pool with several blocks, most clients change members at the upgrade, and old and new agents disagree until it ends.

**Not taken.** Drawing in one step while a pool has at most 64 members would move far more clients as a pool passes that size.
