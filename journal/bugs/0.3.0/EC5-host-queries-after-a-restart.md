# EC5. Host queries failed after a restart during a store outage

- **Found by** an outside test of the operator's tools.
- **Seen:** without a store majority, a host query got 503 once the relays (a) or the API servers (b) had restarted.
- **Cause:** a query named its host by id. A server that has yet to read the store knows no ids, and such a relay admits no agent.
- **Fix:** a query also has the host's name, and that name's count of retirements if the server knows it. A relay with a copy looks the name up. One without passes the query to the waiting agent whose certificate has that name and is not revoked by that count. It still admits nobody.
- **Test:** the cases EC5a and EC5b, and `a_relay_without_a_copy_passes_a_question_only_to_an_unrevoked_certificate`.
- **Cost:** two optional fields in a message from API servers to relays. At a server that has yet to read the store, a query first waits 4.5 s for that, and must name an imported port by Meshgate's own id.
- **Left (EC5c):** after both have restarted, no running control process has the fleet. A host that was retired just before the outage and one that was not then show them the same certificate, so an answer might be a thief's. A fix needs a copy of the fleet outside the store that is as new as its last retirement. That was not attempted.
