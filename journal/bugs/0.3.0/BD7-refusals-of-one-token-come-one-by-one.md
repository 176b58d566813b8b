# BD7. Refusals of one token came one by one

- **Found by** an outside test of the fixes to tokens.
- **Seen:** of 100 requests with one revoked token, the last got its 401 after many seconds. So it was with 503 while Keystone failed.
- **Cause:** only a good answer was kept, so each request that had waited for a check then made its own.
- **Fix:** a refusal or a failure holds for the requests that came before it. The service token is part of the key, since Keystone tells a service of tokens that cannot ask about themselves.
- **Test:** `requests_that_wait_for_one_check_share_its_refusal_or_its_failure`, and the case BD7.
