# K31: a revoked Keystone token worked for 5 minutes

**Found by** a review of the documents.

**Cause.** Keystone's answer was kept for 300 s. That is also the default `token_cache_time` of keystonemiddleware, but every other permission here ends within 3 s.

**Fix.** It is kept for 2 s. Polling Keystone's revocation events was rejected: that needs an account, which is optional here, and a second copy of Keystone's rules for matching them.

**Test.** `a_revoked_token_is_refused_after_three_seconds`.

**Cost.** Each API server asks about each token that is in use every 2 s. While Keystone is down its tokens get 503 at once, and no longer after up to 5 minutes. Those of the users file go on working.
