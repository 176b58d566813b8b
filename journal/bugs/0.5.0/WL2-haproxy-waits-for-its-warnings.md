# WL2. HAProxy hung on its own warnings

- **Found by** an outside test of web load balancers.
- **Seen:** a listener with 256 policies never served, and neither did an edit beside 200 failed members.
- **Cause:** the supervisor read HAProxy's stderr only after a failed start, and the pipe filled.
- **Fix:** it reads all the time. Rules now come before `use_backend`, which had given a warning each.
- **Test:** `a_listener_with_the_most_policies_serves`.
