# K68: a member that had been out for 0.28 s got a connection

**Found by** the simulator, in seed 7000031001245 of 0.3.0.

**Cause.** The check was wrong. The guest passed a check on its host at 43.155 s, and left that host at 43.305 s while it heard no relay. On its next host it failed a first check, at 43.842 s.
The stale host's own next check had no answer, so its verdict stood until 45.154 s, and it picked the member at 44.546 s. That is within the promised 2.1 s of the failure.
The check took any refusal to end every verdict, and so allowed only 1.1 s.

**Fix.** It follows each agent's checks by themselves.

**Test.** `a_refusal_ends_only_the_verdict_of_the_agent_that_gets_it`.
