# EC5. Host queries fail after a restart during a store outage

- **Found by** an outside test of the operator's tools.
- **Seen:** without a store majority, a host query gets 503 once the relays (a), the API servers (b) or both (c) have restarted.
- **Cause:** a query names its host by id. A server that has yet to read the store knows no ids, and such a relay admits no agent.
- **Open.** 469eb9a3 made (a) and (b) hold in one run each. 7bb2b1ec undid it, because it changes the protocol, and came too late for an outside test before the release. Its unit test was never run.
- **That design:** a query also has the host's name, and that name's count of retirements if the server knows it. A relay with a copy looks the name up. One without passes the query to the waiting agent whose certificate has that name and is not revoked by that count, and still admits nobody.
- **It leaves (c):** no running control process then has the fleet. A host that was retired just before the outage and one that was not show them the same certificate, so an answer might be a thief's. That needs a copy of the fleet outside the store, as new as its last retirement.
- **Test:** the cases EC5a, EC5b and EC5c, which are expected to fail.
