# QS9. Relays timed out beside a silent member

- **Found by** an outside test of the store and of power cuts.
- **Seen:** VMs talked after 16 to 30 s, and relays logged that they could not take the interim copy.
- **Cause:** each round among the members waited for the silent one, for longer than a relay did.
- **Fix:** that exchange went with [the copy](LD3-interim-copy-lacks-a-write.md). With `--auto-give-up`, the reported script had its first packets after 16 s, of which 8 are the wait for the dead member.
- **Test:** `with_the_word_in_advance_vms_talk_after_each_power_cut_beside_a_dead_member`, whose dead member is silent.
- **Cost:** that is no quicker than before, but writes return too.
