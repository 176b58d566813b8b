# K25. Damage that Raft has copied wins (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#damage-copied-before-it-had-a-checksum).
- **Proof:** two members have X, one has Y, and no log or checksum speaks for either. Then Y may be one member's damage, or X may be damage that was copied. The first must be mended without an operator, so the second is decided the same way. A missing record has no checksum of its own.
- **Test:** `copied_damage_does_not_win_although_the_log_has_lost_that_key` and four more, which are expected to fail.

## A digest of the keys

This was weighed against those five tests, and not built.

- Three are about the value of a key that release 0.1.0 wrote. No digest was made then, and one that is made now covers the damage too.
- Two are about a tenant's record that is missing. A digest in the tenant's head would decide those, if its last write was this release's. A server of 0.3.0 rewrites heads without it, so it could be trusted only once no rollback is possible.
- It would not decide a lost head, nor a lost global key, which is written without any head. One digest for all keys would put every tenant's writes behind one key.

So it would narrow the case of a missing record, at the price of a format, and the proof stands for the rest.
