# BA2. A restore gave a project back its claim to another's public address

- **Found by:** an outside test of the fix for [V3](V3-restore-erases-sharing.md), which had caused it.
- **How it showed:** the backup had the address resting for red, and green's port had it later. After the restore red got it again, and a stale host delivered its packets to green.
- **Cause:** a project's own resting address skipped the check for releases. The wait for every host had hidden that.
- **Fix:** it is checked against other projects' releases, whether it is named or drawn.
- **Test:** `a_project_gets_no_resting_address_back_that_another_has_had_since_the_backup`, and the case BA2.
- **Cost:** none.

BA1 of the same test, a new port on a restored VLAN, is [B1](B1-restore-gives-a-vlan-back.md).
