# E8: one stuck call to Keystone stopped every new token of an address

**Found by** an outside test of the connectors.

**How it showed.** 0 of 32 requests with that token were answered, and another token got no answer in 90 s.

**Cause.** Requests that only waited for a check used up their address's places, and no wait had an end.

**Fix.** Only a call takes a place. A request asks by itself after 20 s, and a call ends after 2 minutes.

**Test.** `one_stuck_check_holds_up_only_its_own_request`, and the case E8.

**The wait of 20 s.** A request now also asks by itself once Keystone has answered a call that began later, which shows that it is not just slow. The case E8 failed before that.

**Left.** If no other token is checked, a stuck worker and a slow Keystone look the same. A second call would tell, but it would add to a slow Keystone's load, and `a_slow_keystone_delays_requests_and_is_asked_once` forbids it. The case E8b is expected to fail.
