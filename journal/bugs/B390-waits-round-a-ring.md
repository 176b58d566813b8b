# B390: gateways in a ring kept each other out for good

**How it showed.** In an attack on [B331](B331-half-a-list-by-a-third-gateway.md). Four rebooted gateways each reached only two neighbours. Every witness answered, but long lists came slowly. Gateways were still dropping out of service after 30 s (promise 5).

**Cause.** A wait for a further gateway threw the reading away, and ended in a new one. That made the next gateway wait, and so on round the ring.

**Fix.** A gateway reads on while it waits, and does not read again a list whose digest it knows. So readings end.
That makes it safe to pass waits on, which B331 lacked. Each names the gateway whose pages are missing and counts its hops, so one that goes in a circle dies out. Gateways that a page has no room for go by an id that everybody waits for.

**Tests.** `waits_do_not_go_round_a_ring_for_ever`, `nor_by_a_fourth`, `nor_if_there_are_more_gateways_than_a_page_names`.

**Cost.** The optional field `unread_hops`. A wait can outlast its cause by some reports, and a gateway that falls silent meanwhile keeps out those that wait for it ([B152](B152-losses-that-no-relay-saw.md)).
A wait is passed on six times, which is enough for a row of nine gateways, and more often if the config lists more.

**Attacked.** By its author: over 3,000 seeds of `gateways_agree_and_serve_after_any_faults_between_pages` and 700 of rows, rings and meshes. Nobody stayed out.
Someone else ran rows of 4 to 16 gateways, and meshes of 8 to 16 with links missing and half of the questions lost. Rows of eight or more leaked when the wait ended: [B431](B431-wait-that-ended-before-the-list-came.md), whose test also fails with a fixed limit of six hops.
No mesh leaked. The slowest that was run to its end, of ten, took 18 s to serve. Over 13 gateways need more than the 16 sessions that the test kit gives an agent.
