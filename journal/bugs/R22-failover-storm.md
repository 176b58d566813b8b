# R22: at 4,000 hosts, a failover swamped the relays that were left

**How it showed.** `corvale-failover` failed three of three runs with this round's fixes, and passes at a608fe2. After half of the relays died, agents reconnected 312,000 times,
changes came over 30 s late, deleted rules went on, and traffic stopped. Two of those runs also counted one [`looped` packet](R34-detour-taken-for-a-loop.md).

**Cause.** Two fixes together. [Racing streams](R4-relay-that-serves-no-stream.md) opened more as soon as a join took 0.4 s, which a crowd's does. And [X5's random ids](X5-names-made-to-collide.md)
made the list of objects in each hello about 14 times as long. So slow joins caused more and costlier joins.

**Fix.** An agent tries one relay at a time until 1.7 s after its last fresh batch, and for as long as it is itself short of CPU, or no relay is well. That alone
only put the collapse off to the next fault. So a hello also lists objects only when the agent has just started, or has lost its stream and found no relay for three rounds.

**Test.** `an_agent_tries_one_relay_with_a_short_hello_until_the_promise_needs_more`, `an_agent_that_is_short_of_cpu_does_not_race`, and `corvale-failover`.

**Cost.** An agent that is short of CPU waits 4 s at a relay that serves nothing. If all relays restart without closing their streams, they send snapshots.
