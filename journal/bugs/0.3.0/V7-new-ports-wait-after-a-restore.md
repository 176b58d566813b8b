# V7. After a restore, one absent host stopped all new ports on shared networks

- **Found by:** an outside test of the fixes to released addresses.
- **How it showed:** 409 after a forced start that had lost nothing, beside a host that never had a port.
- **Cause:** [S4](S4-reuse-after-a-restore.md) waited for every host after every new epoch.
- **Fix:** that of [V3](V3-restore-erases-sharing.md). An epoch whose erased ports all have releases says so in a key, and nobody waits. So it is after a restore over an open store, and after `force-start` without `--alone`, by which the operator calls that disk current.
- **Test:** `after_a_restore_an_absent_host_withholds_only_what_it_had`, and the case V7.
- **Cost:** none.

After a lost store the wait stays, and it passes on to a later epoch. By V3's two histories, the absent host may have had any port.

An outside test then failed this case again (BA6). The second of two forced members found the store closed, and so took it for one that had lost writes. It now keeps the word of the first.
