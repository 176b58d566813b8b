# Z3: one late timer kept an agent at a relay that serves nothing

**How it showed.** In memory, with one working relay and one pause of 200 ms within 2 s of the fault, up to one run in nine
took over 3 s: 5.7 s at worst with three relays, and 8.2 s with eight.

**Cause.** [R22's fix](R22-failover-storm.md) took one decision that is 100 ms late for a shortage of CPU, for 4 s.

**Fix.** That takes two late decisions within 4 s. With [R21's fix](R21-many-different-faults.md), the slowest of 6,000 such runs takes 2.43 s.

**Test.** `one_short_pause_does_not_keep_an_agent_at_a_relay_that_serves_nothing`. `an_agent_that_is_short_of_cpu_does_not_race` is unchanged.

**Cost.** None. An agent that is paused twice in those seconds still waits.
