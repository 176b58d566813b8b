# Metadata and DNS

A stock cloud image got no SSH key and no resolver: a real dhclient's lease had neither a name server nor a route to the metadata address.
Both services need TCP towards guests whose addresses overlap, and the agent has no TCP and no async runtime.

## Where a guest's TCP ends

Only the last option was built. The others were weighed on paper.

| option | against it |
|---|---|
| a namespace and a proxy for each network, as Neutron has | A host with 1,000 networks runs 1,000 of each, and must keep them in step with the config. It knows a guest by its address. |
| a TCP library in the agent | HTTP, TLS and DNS parsers would share a process with every tenant's packets and keys, and every emulated host would carry them. |
| **one process, one namespace, and an alias address for each guest** | A query crosses the socket to the agent four times. |

The proxy could have kept its own copy of the names, to save two of those crossings. It asks the agent instead, so there is no second copy to go stale,
and it can be killed at any time. The inner packets are always IPv4, so the two families share every listener.

## Who signs

Nova's signature never expires, and Neutron puts its secret on every hypervisor. Here an API server signs, after it has checked the binding in its own copy of the store.
Hosts speak HTTP/2 to it, because pings tell a frozen server from a slow Nova, which no timeout could.

**A wrong guess:** that the port alone says whose metadata is wanted. A guest that routes for others would have fetched its own for them. The source must now be one of the port's addresses too.

## When a new name resolves

Hosts get a new VM's port up to 200 ms late, and a resolver cannot hold a query for an unknown name as the datapath holds a packet: most such names will never exist.

| option | cost |
|---|---|
| confirm the config with the store before each NXDOMAIN | up to 200 ms for each miss, and none comes with the store down |
| a new message that asks the relay to catch up | search lists make misses common, so every host would send it all the time |
| **count a new name as a change of policy** | one line: `ACTIVE` waits for the tenant's hosts after such a change already. A named port's boot costs a prompt batch to each of them |

## Fair shares

The agent gives each tenant that is sending an equal part of 20,000 frames a second. At first each port had a hard equal part of that.
With 1,000 guests of one tenant on a host that was 10 frames a second, and 6 of 21,000 requests failed while the tenant was under its limit.
A lone port got only half of its tenant's part. Now a port may use what the others leave.
