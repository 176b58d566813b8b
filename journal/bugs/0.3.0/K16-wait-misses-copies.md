# K16. `meshgate wait` agrees while a deleted rule still admits (also X9)

- **Found by:** the documents, and then an outside test.
- **How it showed:** A server died between a rule's deletion and its copy's. `wait` said that all was live.
- **Cause:** It knew only revisions.
- **Fix:** It refreshes every stale copy first, also the recall of a floating IP, and waits for that revision.
- **Test:** `a_wait_includes_the_copies_that_a_dead_server_has_left_stale`.
- **Cost:** None.

A read may still show such a write up to a second before its copies have it. Its client got no 2xx, and every write is shown before hosts have it.
