# FA3. A fixed IP behind a route counted as lost

- **Found by** an outside test of [EA5's fix](EA5-open-tcp-outlives-an-interface.md) (389d907a), which had caused it.
- **Seen:** a route led a VM's second fixed IP to its first. At a host without relays, an unrelated new route stalled its TCP.
- **Cause:** a gateway's routing tables lack a port that has only IPv4 and no pairs, so no route seemed to lead to it.
- **Fix:** a route counts if its next hop is one of the port's addresses.
- **Test:** the case FA3.
