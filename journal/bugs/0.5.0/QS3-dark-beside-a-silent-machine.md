# QS3. No VM talked beside a member that was really off

- **Found by** an outside test of the store and of power cuts.
- **Seen:** one member kept its power and one was silent. The site stayed dark.
- **Cause:** a relay asked too seldom for the running member to stop its etcd. The rigs hid that, since their dead machines refused connections.
- **Fix:** that mechanism went with [the interim copy](LD3-interim-copy-lacks-a-write.md). With `--auto-give-up`, the reported script had its first packets after 12 s. Dead members are now silent in the promise checker, the cases, the Rust tests and the benchmark.
- **Test:** `with_the_word_in_advance_vms_talk_although_one_member_has_kept_its_power`, and the case PW5h.
- **Cost:** without that setting the site waits for `give-up`.
