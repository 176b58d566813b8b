# S13: a damaged database was believed

**How it showed.** One byte changed in a stopped member's database. It started, later led, and the API served the changed record.

**Cause.** etcd has checksums only in its log, and so had the rollback guard.

**Fix.** The guard has a checksum of the database. A member that it does not vouch for starts on probation: it votes, but takes clients on a port that only its supervisor knows, until
etcd's hash of its keys and values matches another member's. If two others agree against it, it is replaced. A member that serves is compared from time to time.
Until then a reader must not believe it either, so a snapshot, a backup included, is read from two members that must agree.

That was broken twice. The epoch key was read from one member, and both then agreed that the epoch which it named was empty: a snapshot without a tenant.
It is now compared too. And a reader that reached one member took its word. Each head and record now has a checksum, in a repeated field that 0.1.0 skips.

**Still open** for a reader of one member: global keys and the epoch key, whose bytes guards compare, records of 0.1.0, and keys that are gone. A damaged leader also judges guards by what it has.

etcd's own check at start was not enough: it passes when the others are down or have compacted, and stops a sound member beside a damaged one.

**Test.** `a_database_that_is_damaged_at_a_restart_is_never_read`, `a_database_that_is_damaged_in_a_power_failure_is_never_read`,
`a_database_that_is_damaged_while_it_serves_is_replaced`, `a_leader_whose_database_is_damaged_is_not_believed_before_it_is_found`,
`a_damaged_epoch_key_does_not_make_the_store_look_empty`, `a_reader_that_reaches_one_member_does_not_believe_a_damaged_record`. That for a global key is expected to fail.

**Cost.** 8 bytes in each head and record. A snapshot moves twice the bytes. After a reboot etcd starts twice. A restart reads the database twice, up to 512 MiB. Each comparison holds up a member's writes while it hashes.
