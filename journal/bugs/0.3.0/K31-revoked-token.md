# K31: a revoked Keystone token worked for 5 minutes

**Found by** a review of the documents.

**Cause.** Keystone's answer was kept for 300 s. That is also the default `token_cache_time` of keystonemiddleware, but every other permission here ends within 3 s.

**Fix.** It is kept for 2 s. Polling Keystone's revocation events was rejected: that needs an account, which is optional here, and a second copy of Keystone's rules for matching them.

**Test.** `a_revoked_token_is_refused_after_three_seconds`.

**Cost.** Each API server asks about each token that is in use every 2 s. While Keystone is down its tokens get 503 at once, and no longer after up to 5 minutes. Those of the users file go on working.

**Broken by** an outside test. The 2 s were counted from the answer, so a late one brought a revoked token back (the case BA4). They now run from the call's start to a request's arrival.
And all requests that gave up on a stuck check made their own, which used up their address's places (BA3). A token now has two calls at a time.
