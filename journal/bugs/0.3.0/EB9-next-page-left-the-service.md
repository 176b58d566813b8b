# EB9. The link to Octavia's next page left that service

- **Found by** an outside test of the clients.
- **Seen:** a credential that may read only `/load-balancer/**` got 401 for the second page.
- **Cause:** every link began with `/v2.0`.
- **Fix:** it begins with the root and version that the client called.
- **Test:** `a_lists_links_stay_in_the_service_that_was_asked`, and the case EB9.
