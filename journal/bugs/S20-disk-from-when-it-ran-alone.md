# S20: a snapshot from after `force-start --alone` started as a store of its own

**How it showed.** A was rebuilt alone and its disk was snapshotted. B and C joined and saved writes. A rebooted on the snapshot, and started on it.
There it is the only voter: it can elect itself, pass probation unasked, and answer beside the real leader.

**Cause.** The rules that let an old disk keep its vote ([S8](S8-majority-up-and-stuck.md)), or start as a laggard, take it that the disk knows the store's real majority.

**Fix.** A disk is marked for as long as its voters need fewer votes than all members would. Unverified, such a disk is replaced if the others have a majority, and otherwise starts only with the most advanced log.

That alone deleted a current disk, if the dropped members came back and formed their old majority while it rebooted. So `--alone` also raises the term by a million, and a majority at a lower term gives way.

**Test.** `a_snapshot_from_when_a_member_ran_alone_founds_no_second_store`, `a_disk_from_when_its_member_ran_alone_starts_only_if_it_is_the_most_advanced`,
`members_that_were_given_up_do_not_replace_the_one_that_went_on_alone`.

**Cost.** A power failure while a store of five is growing back from one member may need `force-start`.
