# I8. A guest without port security took the router's address by asking from it

- **Found by** an outside test of isolation.
- **Seen:** Another project's guest then sent it 30 of 30 datagrams.
- **Cause:** A question was passed on whatever its sender's address was, and Linux learns from that.
- **Fix:** `Request::new` runs one source guard, and only a `Request` can be copied to others. A question from an address that is not free is only for the host.
- **Test:** `projects::a_question_from_an_address_that_is_not_free_reaches_no_other_guest`.
- **Cost:** none that was measured.
