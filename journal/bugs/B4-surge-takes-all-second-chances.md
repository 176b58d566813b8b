# B4: one tenant's surge took the second chances of all others

**How it showed.** In a test of [R51](R51-shed-for-good.md)'s fix. A stall shed 4,990 connections of one tenant and ten of another. Nine of the ten never got in, while every new connection did.

**Cause.** All tenants shared ten second chances a second.

**Fix.** Tenants fall into 61 groups by their ids. Each has ten a second, and all together twenty.
That left few beside two surges at once, or one in the same group. So all tenants that have had over 100 connections shed, beyond ten a second, now form one further group.

**Test.** `one_tenants_surge_leaves_another_its_second_chances` and `so_do_several_surges_and_one_in_its_own_group` failed before.

**Cost.** An overloaded agent may take on twenty more connections a second, and not ten. It needs 1 KB more once it has shed any, and an entry for each tenant while it sheds.
Tenants that surge at the same time share their ten.

**Attacked.** In a unit test, with the 5,000 connections spread over 40 to 197 tenants. The small tenant then lost 5 to 8 of its ten, and nearly all if those shared its group.
Tenants of about 100 connections each do not count as surging, and twenty a second cannot serve them all.

**Still open.** More second chances would prolong the overload, and nothing tells the small tenant from the others early enough. `so_does_a_surge_that_is_spread_over_a_hundred_tenants` is expected to fail.

**Since.** This mechanism and its tests are gone. An agent now [sheds only what its own load delays](../shedding.md).
