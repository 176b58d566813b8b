# EB1. A status page took Nova's events, and Meshgate's token

- **Found by** an outside test of the clients.
- **Seen:** while Nova was away, its proxy redirected to a status page. A plug, a change and a deletion counted as sent, and that page got the token.
- **Cause:** the client for OpenStack followed any redirect, and any 200 counted as Nova's.
- **Fix:** it follows only a redirect to HTTPS with the same host and path, at Keystone too. Another redirect is a failure, and so is a 200 whose body is not JSON.
- **Test:** `a_redirect_to_a_status_page_gets_neither_an_event_nor_the_token`, the one after it, and the case EB1.
- **Cost:** a URL that redirects to another name no longer works.

The import and the metadata service followed no redirects already.
