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

## Who asks

At first the proxy knew a guest by its port. But Nova gives a port to one server after another, and that gave two wrong answers. An API server that was cut off
from the store signed for the port's last server. And a slow answer from Nova or a name server, or a repeated segment of one, went to the port's next guest.

| option | against it |
|---|---|
| An API server that is cut off answers nothing. | It cannot know that for some seconds, and metadata would end with the store. It does nothing for late answers. |
| The agent tells the proxy to close a port's sockets when its guest changes. | Frames that are on their way to the agent still get through. |
| Name a guest by its binding's generation. | A `device_id` can change under one binding, and a migration that is rolled back gives the same guest a new generation. |
| **Each frame names its guest's server and hypervisor process, in both directions.** | About 35 bytes a frame. The agent compares them before it delivers, and the API server before it signs. |

## A request whose proxy has gone

A guest that waited for its answer heard nothing after a restart of the proxy or a migration, until its own timeout. A reset needs the connection's numbers, which died with the proxy.
The agent could have tracked them, and handed them to the next host. Instead the proxy withholds the acknowledgement of a request until it has the answer. The guest
then repeats the request, and whichever proxy gets it next resets it. That costs a few segments while Nova is slow. Only Linux guests were tried.

## When a new name resolves

Hosts get a new VM's port up to 200 ms late, and a resolver cannot hold a query for an unknown name as the datapath holds a packet: most such names will never exist.

| option | cost |
|---|---|
| confirm the config with the store before each NXDOMAIN | up to 200 ms for each miss, and none comes with the store down |
| a new message that asks the relay to catch up | search lists make misses common, so every host would send it all the time |
| count a new name as a change of policy | one line, and so built first. But Nova names every port, so each real boot woke all of its tenant's hosts and waited for them. The benchmark's ports have no names, and hid that |
| **a host that is asked for a name has its relay catch it up, and is told of the next change at once** | one round trip for the first query after each change. In the relay's test a named boot wakes 1 host of 49, not all |

A query for an outside name needs neither. So a name that could pass for one, because it has dots or a domain of its own, is still policy.
My first version kept held queries over a restart of the proxy, whose numbers then begin again, so one could answer another guest's query.

## Fair shares

The agent gives each tenant that is sending an equal part of 20,000 frames a second. At first each port had a hard equal part of that.
With 1,000 guests of one tenant on a host that was 10 frames a second, and 6 of 21,000 requests failed while the tenant was under its limit.
A lone port got only half of its tenant's part. Now a port may use what the others leave.

## A lease that grew

The two routes, the resolver and the domain add 40 bytes to a lease. That pushed a tenant's search list out of a reply of 576 bytes which had held it.
They now give way to the tenant's own options.

## Timings

From `benchmarks/metadata-and-dns.py 10` and `4000`: one run each, with the dev profile, on 16 cores of a busy machine. The other hosts are enrolled and have
their ports, but do not run. The clients are Python, and each time includes making a socket in the guest's namespace. Nova is a stand-in that takes 10 ms.

| p50 / p99 | 225 named ports | 90,000 named ports |
|---|---|---|
| a port's name | 0.55 / 1.8 ms | 0.62 / 1.8 ms |
| the same beside five tenants that each ask 12,000 times a second | 0.41 / 1.7 ms | 0.42 / 1.7 ms |
| answers a second to each of those | 3,680 | 3,660 |
| an outside name, from dnsmasq | 0.73 / 1.1 ms | 0.76 / 1.1 ms |
| metadata | 12.3 / 13.3 ms | 12.5 / 14.2 ms |
| creating a named port | 2.0 / 3.2 ms | 2.2 / 5.2 ms |
| 1,000 guests of one tenant on one host, each with 20 requests for metadata and a query | 13.8 s, none failed | 17.0 s, none failed |
| the agent's memory after that, and the proxy's | 5 and 26 MiB | 31 and 27 MiB |

The limit of 16 requests to Nova for one tenant makes that storm take at least 12.5 s. On four cores of an overloaded machine, the p99 beside the floods was 165 and 370 ms.

Not measured: named ports' boots when thousands of hosts run, and an emulated host's memory before and after. Such a host has no proxy and no table of names.

## Why `--proxy-socket` is off by default

With it, leases name the host's resolver. If no proxy runs, that takes name resolution from guests that had it by `--dns-servers`, and `status` reports
the proxy as down. The agent cannot tell whether one will be started, so whoever starts both turns it on: the host's unit, and `meshgate up --taps`.
