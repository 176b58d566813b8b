# A6: two projects take all members' memory

**How it showed.** Two unread replies left a third project's lists with 429. And one refused request of 1.4 MB took 550
MiB that nothing counted.

**Cause.** A share was checked before the amount was taken. The undo log kept a copy of a group for each new rule.

**Fix.** A project holds no more than it leaves free, and may always hold 1 MiB. The undo log keeps a write's first copy
only. A write whose reply shows a large resource reserves memory before it is decided.

**Test.** `one_reply_cannot_take_more_than_it_leaves_free`,
`a_project_keeps_its_floor_while_a_hundred_others_take_all_they_can`,
`a_write_keeps_one_old_copy_of_what_it_edits_many_times`.

**Cost.** The floors can take as much again as `--client-memory-mib`. A reply of over half of that is refused; `fields`
shortens it.
