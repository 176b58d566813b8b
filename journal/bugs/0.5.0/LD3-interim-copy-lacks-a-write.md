# LD3. The interim copy brought back a deleted rule

- **Found by** an outside test that played other reports' leads, and listed as KN22.
- **Seen:** after a power cut with one member dead, one lagging and one on an old disk, a deleted rule admitted packets. After `give-up` the dead member's write was discarded in silence.
- **Cause:** the copy was served from members that may lack a confirmed write, and no program can tell.
- **Fix:** the copy is deleted. The store waits for the operator's word, which `--auto-give-up` gives in advance. A member that was given up keeps the writes that the others lack, and raises an alert. [The decision](../../power-cut.md#the-interim-copy-goes) has the options.
- **Test:** the cases LD3a and LD3b, `by_default_nothing_is_served_beside_a_dead_member_until_one_command_is_given` and `a_member_that_was_given_up_keeps_the_writes_that_a_false_word_has_lost`.
- **Cost:** by default, VMs are dark beside a dead member until one command. The alert also fires for writes that were only under way. A member whose etcd ran all along, or that was replaced by an empty one, keeps no copy.
