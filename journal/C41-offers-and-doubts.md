# C41: offered and doubtful flows were trusted too far (partly open)

**How it showed.** Attacks on [C40](C40-lost-in-a-restore.md)'s fix, with the real cores:

1. Any host of a tenant could offer a table to any port, with or without a restore. A stolen one planted a flow that no rule allowed, and filled the table that another tenant needed.
2. An offered flow replaced a live one, whose replies then left by another public port. Its agent had been down, so it seemed the younger.
3. A guest that connected a socket anew with the same first sequence number got the earlier connection's translation after a gap. Before that fix the segment was dropped.
4. A host of 0.1.0 was handed doubtful flows, which it trusts.
5. In [register-2](register-2-guest-that-lingers.md)'s case a flow that was closing was not doubted, and translated the socket's next connection.

**Cause.** An offer was taken like a table from a host that config names. And numbers prove nothing if they repeat.

**Fix.** Only a port that is older than the last restore hears offers. An offered flow needs free tuples and the VM's quota, and the rules judge it again (1, 2).
No flow whose first number is below 2^20 is salvaged, since that is where small stacks count from (3). A pull says whether its sender knows doubtful flows (4). Every flow past its handshake can be doubted (5).

**Test.** These failed before: `a_stolen_host_cannot_offer_a_way_past_a_vms_rules`, `nor_fill_the_table_that_another_tenant_needs`, `an_offered_flow_takes_no_live_connections_place`,
`a_guest_that_counts_from_a_small_number_gets_no_earlier_connections_translation`, `a_host_of_the_first_release_is_given_no_doubtful_flow` and `so_does_one_whose_earlier_connection_was_closing`.
Three tests in `abandoned_moves.rs` have their first assertions back, beside those that had replaced them.

**Still open.** A guest that repeats a large first number, to a server whose own two are within 1 MiB. One flow does not show that a number repeats.
`nor_does_one_that_repeats_a_large_number_to_a_server_that_nearly_does` is expected to fail. Only salvaging nothing would end it, and with it every connection that C40's fix saves.
An agent that is rolled back to 0.1.0 trusts the doubtful flows in its own table.

**Cost.** One more field in a pull, which 0.1.0 skips. One random first number in 4,096 is small, and that connection ends at a gap or a restore as it did before.
