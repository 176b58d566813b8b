# Q2: in a pool that once had over 64 members, persistence moves others' clients (open)

**Found by** an outside test of the core under load.

**How it showed.** A pool shrank from 70 members to 10. When one more went, 5 of the others' 183 clients changed members.

**Cause.** A member keeps its block, and a block is drawn by its members' weight.

**Fix.** None was built.

**Test.** `a_member_that_leaves_a_pool_which_has_shrunk_moves_only_its_own_clients`, which is expected to fail.

**Cost.** None.

**Not taken.** Drawing in one step while a pool has at most 64 members would move far more clients as a pool passes that size, and agents of two releases would disagree.
