# Broadcast and multicast

Release 0.2.0 dropped both. With its default settings keepalived then elected two masters, and a tenant's DHCP server heard no client.
The underlay need not have multicast, so the sender's host makes the copies.

## Who decides which ports get a copy

A frame must reach a port at most once, even if its VM moves between the copies for its old and its new host.

| option | what goes wrong |
|---|---|
| Each host delivers to all its ports of the network | a VM that moves between two copies gets both |
| The copy has the sender's config version, and a host delivers to the ports that it had by then | a move that the store has not recorded has no version, so that VM hears nothing while the store is down |
| The copy has its time, and a host delivers to the ports that it had before | it trusts two clocks |
| A host passes a copy on to a VM's new host | duplicates, and a loop is then possible |
| **The sender names each port in exactly one copy** | the sender must read the receivers' rules, and names take room |

We weighed the first four on paper, and built only the last (fdad69e3). The sender reads the rules once for each set of ports with the same security groups.
That has a second gain: a host whose ports would all refuse the frame gets no copy. VRRP between two VMs of a network on 4,000 hosts costs one packet,
if only their group admits it. A receiver checks its own rules again, since either host may be stale.

## Idle guests

A guest that boots sends ARP, DHCP, IGMP, MLD and router solicitations, and QEMU sends RARP after a move. The host answers what it can. The rest matters only to a server or a router,
which needs port security off, so only such ports get it. Most networks have none, and then nothing is sent.

The `default` group admits everything from its members, so rules do not stop mDNS, LLMNR, SSDP and NetBIOS, and their cost grows with the square of the network.
Snooping on IGMP would not help, since every such guest joins those groups. So they are dropped above 256 receivers. Snooping would help a tenant's own streams, and is not built.

## Cost

`benchmarks/segments.py 10 4000`, one run, with the dev profile on 16 cores that all agents shared. Each host had one emulated VM. No copy was missed or doubled.

| | 10 hosts | 4,000 hosts |
|---|---|---|
| until the last VM has a host's first broadcast | 0.6 ms | 96.6 ms |
| the same for later ones: median, and worst of 8 | 0.4 and 0.5 ms | 35.4 and 77.5 ms |
| another tenant's p99 on the sender's host, without a storm | 0.33 ms | 0.34 ms |
| the same while that host is offered 17,000 broadcasts a second | 0.71 ms | 1.29 ms |

A copy costs the sender about 8 µs, so a frame for 4,000 hosts would hold up the packet loop for 33 ms. Copies therefore wait in a queue for each tenant, and
32 are made in a turn. At that cost a port's budget of 25,000 copies a second is a fifth of a core.
