# The retry of a saved write got 400

- **Found by** an outside test of what projects share.
- **Seen:** a POST with a certificate got 201. After the secret was deleted, the same `Idempotency-Key` got 400.
- **Cause:** Barbican was asked before the key was looked at.
- **Fix:** Barbican's 4xx goes through the write queue with the request. So a saved answer wins, and otherwise the refusal is saved under the key, which also stops an earlier attempt that is still under way.
- **Tests:** `a_retry_that_its_server_refuses_gets_the_first_answer`, and the review's case SV9.
- **Cost:** such a refusal is now a write to the store.
