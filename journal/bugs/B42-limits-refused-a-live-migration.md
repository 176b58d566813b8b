# B42: a full project or store refused the first step of a live migration

**How it showed.** In a test of [B5](B5-any-update-passed-for-a-move.md)'s fix. Nova begins by setting `migrating_to` in the port's `binding:profile`, and names no host. That got 409 from a project at 160 MiB, and 503 from a full store.
So no host could have been emptied. A full store did take any update by an admin that also named a host.

**Cause.** Only `binding:host_id` marked an update as a move, and B5's fix covered only the project's limit.

**Fix.** `migrating_to` marks one too, and both limits ask the same question.

**Test.** `a_full_store_takes_the_note_with_which_nova_begins_a_live_migration`, `but_no_other_update_that_names_a_host` and a new line in `nor_does_an_update_that_also_names_a_host` failed before. No real Nova was run.

**Cost.** That update now goes before other writes, like the rest of a move.
