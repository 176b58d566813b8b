# A stale host sends to the outside from addresses that its port has lost

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 6 s after a pair and a fixed IP were removed, both still opened connections by source NAT.
- **Cause:** a gateway checked a stale sender's rules and routes, but held no private addresses, and was told none for TCP.
- **Fix:** it holds each port's IPv4 addresses and pairs. A translated packet's MACs carry its source.
- **Test:** `nothing_leaves_for_the_outside_from_an_address_that_the_port_has_lost`.
- **Cost:** 4 bytes for each port on a gateway, and its further addresses. TCP from a host before 0.4.0 is not checked.

The header's own field for a private source would not do: an older gateway records every flow that has it.
