# Host queries failed after a restart during a store outage

- **Found by** an outside test of the operator's tools. [Its first entry](../0.3.0/EC5-host-queries-after-a-restart.md) has the design, which was built then and held back from a release.
- **Seen:** without a store majority, a host query got 503 once the relays or the API servers had restarted.
- **Cause:** a query named its host by id, which a process without a copy of the store does not know.
- **Fix:** a query also has the host's name and its count of retirements. Whichever side has the fleet judges the agent's certificate by those.
- **Still open:** if every relay and every API server has restarted, no running process can tell a retired host's certificate from a valid one.
- **Tests:** `a_relay_without_a_copy_passes_a_question_only_to_an_unrevoked_certificate`, and the cases EC5a and EC5b. EC5c is expected to fail.
- **Cost:** two optional fields in that message. A server without the store first waits up to 4.5 s for it.
