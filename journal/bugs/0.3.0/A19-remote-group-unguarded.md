# A19. A group is unshared or deleted under another project's rule (also A13)

- **Found by:** an outside test of the API.
- **How it showed:** The rule and the end of the share both succeeded. A deletion was answered while the rule was still shown.
- **Cause:** Only `security_groups` made a group's owner a lender, so its writes guarded and awaited nothing.
- **Fix:** `remote_group_id` and a log's `resource_id` do too, and a request that copies from a tenant which is no lender fails, whichever attribute it has used.
- **Test:** `a_groups_share_is_not_ended_under_a_new_rule_that_names_it`, `a_groups_deletion_is_answered_only_once_other_projects_rules_about_it_are_gone`.
- **Cost:** None.
- **The kind:** `Edit::cloud` now has only what belongs to no tenant (`Site`). A write reaches other tenants only through `draft/others.rs`, by naming a `Guard`, which the read itself sets.
  Going through every read found one without a guard: sharing a subnet pool read another project's address scope. It now takes the pools' lock.
- **Left:** three of the five guards set nothing, because the writer derives one, a refresh follows, or none is needed. The compiler makes a write choose, but cannot tell a wrong choice.
  Guarding the version of each tenant that was read would need no choice, but a busy tenant's version never holds still.
