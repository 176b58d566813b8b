# K61. An agent ignored the call away from a third frozen relay

- **Found by:** the project's own tests.
- **How it showed:** changes were up to 1.6 s late.
- **Cause:** an agent followed only two calls in 30 s, in case the agents themselves slow each relay that they go to.
- **Fix:** that limit holds only if its own relay answers the probe, or last said that it is starved. A frozen one does neither.
- **Test:** `an_agent_follows_the_call_from_a_third_relay_that_freezes`.
- **Cost:** a call within the limit now costs one round of probes.
