# S13: a damaged database was believed

**How it showed.** One byte changed in a stopped member's database. It started, later led, and the API served the changed record.

**Cause.** etcd has checksums only in its log, and so had the rollback guard.

**Fix.** The guard has a checksum of the database. A member that it does not vouch for starts on probation: it votes, but takes clients on a port that only its supervisor knows, until
etcd's hash of its keys and values matches another member's. If two others agree against it, it is replaced. A member that serves is compared from time to time.
Until then a reader must not believe it either, so a snapshot, a backup included, is read from two members that must agree.

That was broken twice. The epoch key was read from one member, and both then agreed that the epoch which it named was empty: a snapshot without a tenant.
It is now compared too. And a reader that reached one member took its word. Each head and record now has a checksum, in a repeated field that 0.1.0 skips.

Guards compare the bytes of global keys and the epoch key, so those could hold no checksum. Each now has a *companion*, the next key in order, which 0.1.0 skips.
It counts only if both have one revision, so 0.1.0 may write beside it. A record whose key was damaged used to be skipped as of an unknown kind, and now fails its checksum.
A damaged leader also judged guards by what it had, and called a write refused that the others applied. A transaction now reads all that it compares, and is `Unknown` if that is damaged.

**Still open** for keys that 0.1.0 wrote. Refusing them from one member would stop every backup that is given one address.
`meshgate new-epoch` writes them again; doing that unasked would cost each upgrade 20 minutes without new public addresses.

etcd's own check at start was not enough: it passes when the others are down or have compacted, and stops a sound member beside a damaged one.

**Test.** `a_database_that_is_damaged_at_a_restart_is_never_read`, `a_database_that_is_damaged_in_a_power_failure_is_never_read`,
`a_database_that_is_damaged_while_it_serves_is_replaced`, `a_leader_whose_database_is_damaged_is_not_believed_before_it_is_found`,
`a_damaged_epoch_key_does_not_make_the_store_look_empty`, `a_reader_that_reaches_one_member_does_not_believe_a_damaged_record`.
And `a_reader_that_reaches_one_member_does_not_believe_a_damaged_global_key`, `nor_does_it_miss_a_record_whose_key_is_damaged`, `a_write_that_a_damaged_leader_has_judged_is_not_called_refused`.
That for a key of the first release is expected to fail.

**Cost.** 8 bytes in each head and record. One more key for each global key, one more put in each transaction, and a read for each guard.
With one client on a busy machine, that cost etcd about 4% more CPU for each write, and 80 bytes of history, or 190 with an idempotency key.
Writes a second fell by a tenth at most: 323 to 299, and 317 to 280 with a key, though only the later server was a debug build. The peak rate was not measured.
A global key that 0.1.0 deletes leaves its companion until the next epoch. A snapshot moves twice the bytes. After a reboot etcd starts twice. A restart reads the database twice, up to 512 MiB. Each comparison holds up a member's writes while it hashes.
