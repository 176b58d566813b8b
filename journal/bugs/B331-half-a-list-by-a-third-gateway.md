# B331: half a list was still passed on as whole among three gateways

**How it showed.** In an attack on [B241](B241-pages-that-another-lacks.md). Gateway A reached only B, which stayed out because it lacked pages of C's list. A served an address of those pages.

**Cause.** A gateway said only which hosts it had yet to read, lest two wait for each other.

**Fix.** It names such gateways too. The other waits, unless it is that gateway or gets pages from it.

**Tests.** `half_a_list_is_not_passed_on_as_whole_by_a_third_gateway`, and `gateways_agree_and_serve_after_any_faults_between_pages` for the price.

**Cost.** The optional field `unread_gateways`, with up to three entries. A gateway that falls silent between two pages keeps out those that do not reach it too ([B152](B152-losses-that-no-relay-saw.md)).

**Attacked.** At first the wait was not passed on. A fourth gateway in a row did not wait, nor did anyone for a gateway beyond the three that a page names. And a ring could still wait for ever.
[B390](B390-waits-round-a-ring.md) mends all three. A dead gateway that never gave a page keeps nobody out.
A further attack, with up to 16 gateways, found [B431](B431-wait-that-ended-before-the-list-came.md).
