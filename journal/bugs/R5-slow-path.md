# R5: with 1.5 s of delay a host got no config at all

**How it showed.** No change arrived in 30 s over a path that lost nothing. On a full link changes took 45 s, and
packets were wrongly allowed meanwhile.

**Cause.** Replies to probes count for two rounds. With later ones the agent dropped its working stream, and connected
blindly every 1.5 s, which no handshake could meet.

**Fix.** No timer closes a stream that has served: it [races](R4-relay-that-serves-no-stream.md) the new ones. The
oldest new one to each relay gets a minute. Further blind ones follow after 4 s and then ever more seldom, or every 1.5
s if no probe has ever been answered. Only waiting longer was tried first, and caused
[X1](X1-frozen-relay-without-probes.md).

**Test.** `a_slow_path_costs_its_own_delay_and_no_more` and `an_agent_that_starts_behind_a_slow_path_is_served`. With
real processes and 1.5 s of delay, changes take 1.55 s.
In one run of `benchmarks/full-link --load 3`, with the dev profile, no packet was wrongly allowed. The slowest change
took 8.8 s, and the slowest bare round trip 9.8 s. 552 connections broke, as before.

**Cost.** At first, a partition that healed for TCP alone was noticed up to 32 s later: see [R20](R20-healed-for-streams-alone.md).
