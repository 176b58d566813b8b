# B241: a gateway passed on half a list as if it were whole

**How it showed.** In an attack on [B153](B153-gateways-tell-each-other.md). One gateway had the first page of a host's list, and stayed out. The other, which did not reach that host, took that page from it and served an address of a later one.

**Cause.** A gateway did not say that it had more to read.

**Fix.** Its pages say up to which revision it has yet to read a host's list, and which host if it is only one. The other waits too, unless it has read that host itself. It asks again with each report.

**Test.** `a_gateway_waits_for_the_pages_that_another_has_yet_to_read`. `but_not_if_it_has_read_them_itself` and `nor_once_the_other_has_a_relay` bound the price.

**Cost.** The optional fields `unread` and `unread_of`. A host that falls silent between two pages now keeps out the other rebooted gateways that lack those changes too ([B152](B152-losses-that-no-relay-saw.md)).

**Attacked.** A third gateway got past it: [B331](B331-half-a-list-by-a-third-gateway.md). In the random runs of B240, no gateways kept each other out.
