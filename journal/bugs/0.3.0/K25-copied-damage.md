# K25. Damage that Raft had copied won (partly open)

- **Found by:** the project's documents.
- **How it showed:** a leader's database lost a record, a member that lagged was sent that database, and the two outvoted the third, which deleted its own.
- **Cause:** a copy counted as a second witness. And a put or a deletion whose key was damaged was looked for with reads, which cannot show it.
- **Fix:** our etcd marks its folder before it takes a database, and the mark goes once every member has agreed with that. Until then the member outvotes nobody. While it hashes, etcd also looks for an entry that it cannot have written, and a member that has one gives way.
- **Test:** `a_member_that_was_sent_a_database_without_a_record_does_not_outvote_one_that_has_it`, with a real copy. `a_lost_deletion_does_not_win_if_no_log_is_whole` and `the_sound_members_log_is_enough_against_the_copied_loss_of_a_record` were expected to fail, and pass.
- **Cost:** if the third member is the damaged one, no checksum or log shows that, and the copy is new, an operator must now decide. A hash decodes each entry.
- **Wrong guess:** the earlier proof said that a missing record leaves no trace. One changed bit does: the entry stays, without a key.

`two_that_differ_beside_a_copied_disk_wait_and_their_advice_ends_that` needs damage that nobody can place, and so now uses a kind that leaves no such trace.

## What is left

See [the known issue](../../../docs/fault-model.md#damage-copied-before-it-had-a-checksum). Three tests, which damage two members alike, are expected to fail.

- **Alike on two members, neither a copy.** Two have X, one has Y, and no log, checksum or entry speaks for either. One member's damage leaves the same bytes, and must be mended without an operator.
- **Reads during a dispute.** A leader and its copy agree, so readers believe them. To stop all reads would also stop a sound store beside one damaged member, which looks the same. That was not built.

## A digest of the keys

This was weighed, and not built. In a tenant's head it would show a record that is lost without a trace, if that tenant's last write was this release's.
It would not show a lost head or a lost global key, and one digest for all keys would put every tenant's writes behind one key. Release 0.1.0 made none, and one that is made now covers the damage too.
