# Usage, the address log, and tenants' traces

An operator could not bill for traffic, or answer an abuse report: nothing counted by port, and the store forgets who had a NAT range.
[The operator's page](../docs/operating/usage.md) has today's figures. Options without a number lost on paper.

## Where to count

Gateways see the outside only, and count floods that a port's firewall then drops, so a stranger could run up a tenant's bill. The kernel's counters for a TAP cannot
tell the outside apart. The host's datapath knows the port, the public address and the verdict, so it counts.

A move could carry the counts along with the flows, but a handover can be repeated, late or lost, and each case would need a rule. Instead a meter never moves and only rises.
It has a random id, and a reader adds the rise since it last saw that id. A repeated reading then adds nothing, a missed one is made up by the next, and a move is two meters.

| build | instructions for a packet |
|---|---|
| no counting | 5,906 |
| the first version | 164 more |
| with one lookup of the meter's line, and no copy of the parsed packet | 89 more: 1.5% |

That is callgrind on the 379,992 packets of `cargo bench -p meshgate-datapath --bench host -- packets warm`, which has no I/O. Its clock times varied by more between runs than between builds.
A meter is one cache line, and a burst of 64 KiB is counted in two steps. A burst's tail counts only if it leaves with its head, since it otherwise comes again segment by segment.

iperf3 sent 8,388,608 bytes through source NAT, and the ledger, less 52 bytes of headers a packet, had 8,389,141. iperf3's control connection is in that too.
Over a killed agent, a killed API server, a move and a deletion, two such runs gave 16,778,264 on both servers.

## Where to add up

| option | against it |
|---|---|
| Prometheus | 720,000 series. `increase` extrapolates, and loses what a new series had at its first scrape. |
| the store | 180,000 records every few minutes, through Raft and past every relay, beside changes that must be live in 3 s. |
| a collector of its own | One more process to install, and a single copy. |
| **SQLite on each API server** | Two servers may put a byte into different hours, so billing must stay with one. |

A month of hourly rows is 130 million, so each rise is added to its hour, its day and its month. A month then reads in 0.7 s, and 27 days in 4 s.
A new ledger must not bill all that old meters show, so a meter says its age, and one that is older than the ledger counts only from its first reading.

## Who had an address

Logging each connection would be 10,000 lines a second and more, of tenants' private data. A NAT range belongs to one port, so its grant and its end are enough.
Each API server compares successive views of the store, which skips what they share. It also logs when it was following the store, because "nobody had it" and
"this server was down" must not look alike.

## A tenant's trace

The walk from agent to agent moved from the command into the API server, which can withhold things. Removing host names was not enough. These also told:

- the number of hops, which shows that two ports share a host, so a tenant gets one list of steps;
- `protected`, as a destination or as a source, which shows the hosts' addresses;
- an error from another project's host, so the walk stops before it;
- on a shared network, the copy of a guest's rule, which is stored in the owner's tenant and so passed for the owner's.

## Provider networks and reboots

We first counted all traffic of a provider network as inside, because it passes no gateway. But such a network is often the internet's. Unicast between two ports takes the tunnel,
so whatever unicast takes the wire is now outside. It counts under a fixed IP, since a port without port security could otherwise fill the table with meters.

A planned reboot lost up to five minutes of counts unless the operator asked for usage first. The agent has no shutdown, so its unit copies the table when it stops.
Counting on in that copy would be wrong after a crash, when it is old: the ledger would miss all traffic until the totals had passed those it has seen. So the next agent only reports it.

## Firewall logs

They are lines in the agent's own log, as with OVN, so they need no path of their own, and a stalled reader holds up nothing. A log is an object of its tenant,
and a host finds it by the port and its groups, so a thousand logs cost a new flow no more than one. A tenant without logs pays one lookup for each new flow.
Copying logs into the tenants of shared networks, as groups are, was left out: such a port is logged by its id.
