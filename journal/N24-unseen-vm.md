# N24: a reply can reach a new VM after a restore, if nobody saw the last (open)

**How it showed.** By reading, and then in the test. A VM came and went while a gateway was behind, and the API servers restarted.

**Cause.** Neither knows that those ports were in use, so a new VM may get them at once.

**Fix.** None. Resting all that such a gateway has not seen left 13 of 140 new connections without NAT: see
[F1](F1-restore-regrants-ranges.md). Still to try: gateways could pass each other their notes.

**Test.** Expected to fail: `ports_rest_although_neither_the_gateway_nor_the_api_server_saw_their_last_vm`.

**Cost.** None.
