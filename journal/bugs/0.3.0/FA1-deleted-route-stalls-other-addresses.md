# FA1. A deleted route stalled a VM's other addresses (partly open)

- **Found by** an outside test of [DD4d's fix](DD4-answers-behind-a-wide-pair.md) (de8d351f), which had caused it.
- **Seen:** at a host without relays, open TCP from a VM's further address stalled when any route to that VM was deleted.
- **Cause:** the gateway noted the loss for the next hop's port, whatever the route's prefix.
- **Fix:** it does so only if the port may have an address in that prefix.
- **Test:** the case FA1a.
- **Open,** and not attempted, where it may: its second fixed IP then stalls too, which is the case FA1b. A gateway does not know a flow's address, and its header has room to vouch for one. The fix stays, since a leak is worse.
  A route that is widened counts as deleted too, which is the case FA1c.
