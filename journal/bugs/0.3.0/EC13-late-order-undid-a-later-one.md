# EC13. A paused server's order undid a later one

- **Found by** an outside test of the operator's tools.
- **Seen:** `drain` timed out at a paused API server and succeeded at the next. After `undrain`, the first went on, and drained the gateway again. So an `enrol` brought a retired host back.
- **Cause:** those two requests ignored their `Idempotency-Key`, since "enrolling twice is enrolling once". That holds only if nothing comes between.
- **Fix:** they use it. An enrolment's reply is saved whole, because credentials are made from it, and a long reply without ids is otherwise replayed as `{}`.
- **Cost:** such a request that changes nothing is now a write too. That caused [FC1](FC1-renewal-in-a-full-store.md).
- **Test:** `an_order_that_comes_again_under_its_key_undoes_no_later_one`, and the cases EC13a to EC13c.
