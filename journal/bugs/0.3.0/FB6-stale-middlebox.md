# FB6: any deleted rule shut a stale middlebox off (open)

- **Found by** an outside test of the last fixes. It is older than those.
- **Seen:** a static route led a VIP to a middlebox whose host heard no relay. After the deletion of a rule that no flow needed, the outside opened no connection, and that host counted `lacks_change`.
- **Cause:** it is deliberate. A gateway applies the present rules of a packet's addressee for a stale host, but not those of a middlebox on the way. So for a diverted address it demands every change that has taken a permission away, in `gateway/config/objections.rs`.
  Without that, a rule that was deleted at the middlebox would go on admitting connections.
- **Not attempted,** because it was found just before the release. A fix is possible: the gateway would have to find the middlebox, and apply its rules too.
- **Test:** the case FB6 is expected to fail.
