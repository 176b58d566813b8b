# B41: waits for the disk could take more than half of an agent's time

**How it showed.** In a test of [B3](B3-churn-that-has-just-begun.md)'s fix. Many tenants revoked in turn, on an agent that needed 40% of its time or less for the changes. Its backlog grew, as it had not before that fix.
And a tenant's second revocation in a second was still used before it was synced, if another's churn had just begun.

**Cause.** First revocations had an account of their own, and the common one forgot what went beyond 250 ms.

**Fix.** One account holds all waits. A tenant's first revocation after a pause may overdraw it by 125 ms, and the next two by half of that.

**Test.** `no_backlog_grows_on_a_busy_agent` and `nor_the_wait_of_a_tenant_that_has_just_revoked_something_else` failed before. `nor_do_churns_that_begin_together` and `nor_does_one_that_begins_amid_another` guard it.

**Cost.** After such a run, other changes begin to wait for the disk again up to 125 ms later.

**Still open,** as part of [K10](K10-power-cut-after-a-deletion.md): the fourth and later ones, which look like a churn. Giving even three the whole reserve let a new churn use it up.
`nor_that_of_a_tenant_that_revokes_many_things` is expected to fail.
