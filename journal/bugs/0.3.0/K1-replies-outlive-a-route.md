# Replies outlive a route

- **Found by:** the promise check's episode `removals`.
- **Showed as:** 20 of 20 replies arrived 4 s after the static route was removed that their connection had been opened by.
- **Cause:** an open flow was judged again by its rules and NAT only, and a reply needs no such route.
- **Fix:** `View::permits` is the one verdict on a flow, new or open. After a change that takes something away, it routes the opener's tuple again, at both ends.
- **Test:** `replies_end_with_the_route_that_their_connection_was_opened_by`, `the_outsides_replies_end_with_the_way_out`.
- **Cost:** a route lookup for each open flow after such a change, and a spare bit of a flow's record. Earlier releases ignore that bit.

Routing the tuple as a packet would be was not enough, for two reasons. A host forgets a next hop behind a port without port security after 15 s, which would cut an idle connection, so only the config counts.
And two ports on one network can always reach each other directly, so a flow records that it was opened by way of their router. One that 0.3.0 opened lacks that bit.
