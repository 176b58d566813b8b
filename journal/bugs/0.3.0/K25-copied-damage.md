# K25. Damage that Raft has copied wins (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#damage-copied-before-it-had-a-checksum).
- **Proof:** two members have X, one has Y, and no log or checksum speaks for either. Then Y may be one member's damage, or X may be damage that was copied. The first must be mended without an operator, so the second is decided the same way. A missing record has no checksum of its own. A digest of all keys in each write could show that one, and was not attempted.
- **Test:** `copied_damage_does_not_win_although_the_log_has_lost_that_key` and four more, which are expected to fail.
