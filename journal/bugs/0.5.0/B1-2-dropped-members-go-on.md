# B1-2. Members that a forced start had dropped gave up the forced one

- **Found by** an outside test of the fix for [LD3](LD3-interim-copy-lacks-a-write.md).
- **Seen:** after `force-start --alone` and a second power cut, the two dropped members booted first. With `--auto-give-up` they served the old epoch.
- **Cause:** they hold the same bytes as after one power cut with one dead member, in which they must go on. Only a witness can tell them, and none had spoken within 8 s.
- **Fix, in part:** an API server now also testifies to what its own disk remembers. The command and the manual say to empty the dropped disks.
- **Left:** with no witness at all, this is [a false word](../../../docs/fault-model.md#a-false-word-that-no-witness-shows-up), since `--alone` says that those disks are gone for good.
- **Test:** `what_a_reader_has_seen_before_its_restart_forbids_the_word_even_after_it_has_gone`. The case B1-2 is expected to fail.
