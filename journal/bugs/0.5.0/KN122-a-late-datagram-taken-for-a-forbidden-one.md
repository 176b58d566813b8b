# KN122, UT4. Tests took a late datagram for a forbidden one

- **Found by:** CI, which failed once in `a_power_cut_of_the_site_brings_back_no_deleted_rule_or_port`. An outside test of stale hosts then showed why, and a review of unsteady tests found the same in the test of floating IPs through a restore.
- **How it showed:** in 14 of 100 rounds in which a host stood still, a datagram seemed to come from a deleted port. With datagrams that named their senders, none was forbidden in 150 rounds.
- **Cause:** an allowed and a forbidden sender used one payload and one receiving socket. The test emptied the socket, sent, and took whatever came next for the answer.
- **Fix:** each datagram names its way, its address or its round. The tests no longer empty a socket between rounds, so a forbidden datagram now fails them however late it comes. The same pattern was in the test of a guest that calls its host's kernel, in `is_refused` of the tests of recovery, and in the streams behind a border router.
- **Test:** those tests themselves, on crowded cores with stalls.
