# Z31: a relay that lagged took away the tenants that it had yet to hear of

**How it showed.** In a test. As in [Z1](Z1-lagging-relay.md), an agent had the first batch of a change of over 16 MiB, and turned to a relay that was behind. That batch had brought new tenants.
The relay told the agent to drop them, so their VMs stopped, and their versions could go back.

**Cause.** A version that the relay lacked made it wait, but not a whole tenant that it lacked.

**Fix.** That makes it wait for the store's leader too, unless the tenant is from before a restore.

**Test.** `nor_does_such_a_relay_take_away_the_tenants_that_it_has_yet_to_hear_of`.

**Cost.** None.
