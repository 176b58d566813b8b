# X12. A secured VM sent later fragments from another project's address

- **Found by** an outside test of other reports' leads.
- **Seen:** After it had received a fragmented broadcast, 20 of 20 reached the wire.
- **Cause:** One table held the first fragments that a port had sent and taken, and later fragments had no source check.
- **Fix:** `Request::new` runs one source guard, and only a `Request` can be copied to others. Taken fragments have their own table.
- **Test:** `provider::a_port_sends_no_later_fragment_of_a_broadcast_that_it_has_received`.
- **Cost:** none that was measured.
