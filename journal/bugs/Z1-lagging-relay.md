# Z1: a relay that merely lagged took an agent for one of a lost history

**How it showed.** An agent had the first batch of a change of over 16 MiB, and then turned to a relay that was a moment
behind. That relay refused it for good, and named it to the API servers. Five such agents, or most of a small fleet,
close a healthy store until `meshgate new-epoch`.

**Cause.** After such a batch an agent's versions are further on than its revision. The relay took a version that it
lacked for proof of another life of the store, without asking the store, and since S16's fix it remembered that.

**Fix.** It judges only once the store's leader has confirmed it since the hello, as it does for a higher revision.

**Test.** `an_agent_that_has_part_of_a_large_change_is_not_ahead_of_a_relay_that_merely_lags`.

**Cost.** An agent of another life is refused up to 200 ms later. While the store is down it waits, unserved, instead.
