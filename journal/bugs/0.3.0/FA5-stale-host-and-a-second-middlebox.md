# FA5. A stale host lets the outside pose to a second middlebox (open)

- **Found by** an outside test of [DD5b's fix](DD5-posing-to-a-middlebox.md). It is older than that.
- **Seen:** the host of a VM and its first middlebox heard no relay. A new subnet, with a rule at a second middlebox, then admitted forged datagrams for the VM's floating IP.
- **Cause:** a gateway objects to posing only for routed IPv6 and for balancers. It leaves a VM's floating IP to the hosts of the VM and the first middlebox.
- **Open,** and not attempted. The case FA5 is expected to fail.
