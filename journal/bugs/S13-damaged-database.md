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

**Keys that 0.1.0 wrote** had no checksum, and were believed from one member. Writing them again would take a new epoch, so the leader's supervisor now gives each a *late companion*,
once a majority hold it alike and no member that answers differs. That names the key's revision, so either release may write over the key. It runs whenever 0.1.0 has written, which the epoch key's count of puts shows.
Until then a snapshot needs a second member for such a key, and so does a write whose guard fails on one. A client that was given one address finds the others in the member list.

So do a watch that catches up, which is served from a database, and the live hosts that a restore keeps. Such a feed reads everything again only if no two members confirm those keys.
Sealing had [two bugs of its own](S13-sealing.md).

etcd's own check at start was not enough: it passes when the others are down or have compacted, and stops a sound member beside a damaged one.

**Test.** `a_database_that_is_damaged_at_a_restart_is_never_read`, `a_database_that_is_damaged_in_a_power_failure_is_never_read`,
`a_database_that_is_damaged_while_it_serves_is_replaced`, `a_leader_whose_database_is_damaged_is_not_believed_before_it_is_found`,
`a_damaged_epoch_key_does_not_make_the_store_look_empty`, `a_reader_that_reaches_one_member_does_not_believe_a_damaged_record`.
And `a_reader_that_reaches_one_member_does_not_believe_a_damaged_global_key`, `nor_does_it_miss_a_record_whose_key_is_damaged`, `a_write_that_a_damaged_leader_has_judged_is_not_called_refused`.
For old keys: `a_reader_that_reaches_one_member_does_not_believe_a_damaged_key_of_the_first_release`, `nor_is_a_write_called_refused_for_such_a_key`,
`a_feed_that_catches_up_does_not_believe_a_damaged_key_of_the_first_release`, `nor_does_a_restore_keep_one`, `what_the_first_release_writes_later_is_sealed_too_and_can_be_written_over`.

**Cost.** 8 bytes in each head and record. One more key for each global key, one more put in each transaction, and a read for each guard.
With one client on a busy machine, that cost etcd about 4% more CPU for each write, and 80 bytes of history, or 190 with an idempotency key.
Writes a second fell by a tenth at most: 323 to 299, and 317 to 280 with a key, though only the later server was a debug build. The peak rate was not measured.
Each key of 0.1.0 gets a second, of about 130 bytes, which may stay until the next epoch. While an API server of 0.1.0 writes, the leader reads all keys again and again, for a tenth of its time, but resting for under a minute.
Until they are sealed, a reader that can reach only one member of several loads nothing. On an etcd of your own nobody seals them, short of `meshgate new-epoch`.
A global key that 0.1.0 deletes leaves its companion until the next epoch. A snapshot moves twice the bytes. After a reboot etcd starts twice. A restart reads the database twice, up to 512 MiB. Each comparison holds up a member's writes while it hashes.
