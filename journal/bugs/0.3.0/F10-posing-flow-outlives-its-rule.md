# A connection from the outside outlives the rule for everyone

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** its source was also in a subnet of the project. Once the rule for everyone was deleted, new connections were refused and the open one went on.
- **Cause:** only a new flow's check had that condition.
- **Fix:** it is part of `View::permits`.
- **Test:** `a_caller_with_an_address_of_the_tenant_needs_the_rule_for_everyone_to_the_end`.
- **Cost:** none.
