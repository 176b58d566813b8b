# E8: one stuck call to Keystone stopped every new token of an address

**Found by** an outside test of the connectors.

**How it showed.** 0 of 32 requests with that token were answered, and another token got no answer in 90 s.

**Cause.** Requests that only waited for a check used up their address's places, and no wait had an end.

**Fix.** Only a call takes a place. A request asks by itself after 20 s, and a call ends after 2 minutes.

**Test.** `one_stuck_check_holds_up_only_its_own_request`, and the case E8.

**The wait of 20 s.** A request now also asks by itself once Keystone has answered a call that began later, which shows that it is not just slow. The case E8 failed before that.

**With no other token (E8b).** That rule never fired on a quiet server. Now a request waits three times as long as Keystone's latest answer took, within 1 to 20 s, which covers the rule above too.
Waiting the full 20 s until the first answer was tried, and failed E8b: that case and the first burst of `a_slow_keystone_delays_requests_and_is_asked_once` look the same for 6 s, and asked for opposite things.
The test now allows a second call before Keystone has first answered, and still only one afterwards.

**Cost.** When Keystone turns slow, each token with several requests costs it one more call, until its first slow answer.
