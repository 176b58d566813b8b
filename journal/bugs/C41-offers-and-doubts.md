# C41: a fix for C40 gave second translations

**How it showed.** That [fix](C40-lost-in-a-restore.md) let a host offer a table that a restore had hidden, and let TCP cross any gap in a move if its sequence numbers fitted. Attacks with the real cores found:

1. A stolen host could offer a flow that no rule allowed, and fill the table that another tenant needed.
2. An offered flow replaced a live one, whose replies then left by another public port.
3. A guest that connected a socket anew with the same first sequence number got the earlier connection's translation. Before that fix the segment was dropped.
4. A host of 0.1.0 was handed doubtful flows, which it trusts.
5. In [register-2](register-2-guest-that-lingers.md)'s case a flow that was closing was not doubted, and translated the socket's next connection.

**Cause.** An offer was taken like a table from a host that config names. And numbers prove nothing if they repeat.

**Fix.** The first two could be mended, but the third only for small numbers. So offers are gone, and numbers admit no flow that would otherwise be left out.
They only hold back the flows of a provisional table, which used to be trusted outright. Every such flow past its handshake is doubted (5), and a pull says whether its sender knows doubtful flows (4).

**Test.** These failed before: `a_guest_that_counts_from_a_small_number_gets_no_earlier_connections_translation`, `nor_does_one_that_repeats_a_large_number_to_a_server_that_nearly_does`
and `so_does_one_whose_earlier_connection_was_closing`. `a_host_of_the_first_release_is_given_no_doubtful_flow` guards the fourth.

**Cost.** C40 and the rest of [C33](C33-arbiter-without-a-stay.md) are open again. A pull has one more field, which 0.1.0 skips.
