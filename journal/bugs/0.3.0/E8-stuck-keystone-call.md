# E8: one stuck call to Keystone stopped every new token of an address

**Found by** an outside test of the connectors.

**How it showed.** 0 of 32 requests with that token were answered, and another token got no answer in 90 s.

**Cause.** Requests that only waited for a check used up their address's places, and no wait had an end.

**Fix.** Only a call takes a place. A request asks by itself after 20 s, and a call ends after 2 minutes.

**Test.** `one_stuck_check_holds_up_only_its_own_request`, and the case E8.

**Left.** Requests with the stuck token still wait 20 s, since a slow Keystone should be asked only once. The case gives them 1 s, and so still fails.
