# KN23. A second power cut took the interim copy

- **Found by** the project's own list of known bugs.
- **Seen:** VMs stayed dark although most members were back on intact disks.
- **Cause:** the members had pinned the end of a log that only the dead one held.
- **Fix:** pins went with [the copy](LD3-interim-copy-lacks-a-write.md). With the word in advance, the members commit that log before anybody uses it.
- **Test:** the case PW3, now with `--auto-give-up`, and `with_the_word_in_advance_writes_return_after_each_power_cut`.
