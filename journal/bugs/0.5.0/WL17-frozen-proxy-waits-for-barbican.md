# WL17. A frozen HAProxy waited for Barbican

- **Found by** an outside test of web load balancers.
- **Seen:** it was replaced after 119 s, and not 15.
- **Cause:** the proxy's task did not look at its process while it fetched a key.
- **Fix:** it does both.
- **Test:** `a_frozen_process_is_replaced_while_a_key_does_not_come`.
