# Z3: one late timer keeps an agent at a relay that serves nothing

**How it showed.** In memory, with one working relay and one pause of 200 ms within 2 s of the fault, up to one run in nine
took over 3 s: 5.7 s at worst with three relays, and 8.2 s with eight. Without R22's waits the worst was 3.04 s.

**Cause.** [R22's fix](R22-failover-storm.md) takes one decision that is 100 ms late for a shortage of CPU, for 4 s.

**Fix.** Open. Asking for two late decisions in that time may do, but has not been measured at 4,000 hosts.

**Test.** `one_short_pause_does_not_keep_an_agent_at_a_relay_that_serves_nothing`, expected to fail.

**Cost.** None.
