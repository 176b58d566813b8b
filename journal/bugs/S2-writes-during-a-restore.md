# S2: a restore without `--replace` discarded acknowledged writes

**How it showed.** A write got 201 while the restore waited for its minute, and was gone afterwards.

**Cause.** Emptiness was checked only at the start.

**Fix.** The switch is guarded by the store's count of transactions. A restore that gives way deletes what it staged. Since [O2](O2-wiped-store-answers.md) tenants cannot write an empty store at all.

**Test.** `a_restore_without_replace_gives_way_to_a_write_and_leaves_nothing`.

**Cost.** None.
