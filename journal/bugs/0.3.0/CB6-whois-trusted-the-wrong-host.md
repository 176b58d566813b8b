# CB6. `whois` was certain of nobody while a deleted port's VM still sent

- **Found by** an outside test of the ledger.
- **Seen:** on a provider network, a host had lost the underlay. Its port was bound to another host and then deleted, or was deleted while one API server restarted.
- **Cause:** an ended assignment waited only for its port's last host. After a gap it waited for the connected ones.
- **Fix:** it waits for every host that may run the port, by the same rule as an address's release (`View::possible_hosts`). After a gap it waits for every enrolled host, and so does the floating IP of a virtual IP or a load balancer, unless the gateways have confirmed its end.
- **Test:** the cases CB6a to CB6c.
- **Cost:** beside any dead host, a server that missed a deletion is uncertain of that address until the host is back or retired, unless gateways carry it. Another server's answer counts then.
