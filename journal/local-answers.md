# What a host answers in others' names

At 70bddfae real clients showed three wrong answers. A lease on a subnet without a router named a server that nobody answered ARP for.
A guest had no way out for 26 to 34 s after its subnet moved to another router. And a router's public address answered no ping.

## The DHCP server's address

The host takes a renewal by its destination address, whatever MAC it goes to. So the server needs no address of its own, only one that the guest can resolve.

| option | for | against |
|---|---|---|
| A port for the server, as Neutron has | familiar | takes an address, and every existing subnet needs a write |
| A link-local address | nobody else can have it | a guest without a default route needs a route to it, which not every client takes |
| The subnet's network address | nobody else can have it | older Linux takes it for a broadcast address, and so refuses it as a source (recalled, not tried) |
| **The gateway, or else the first address that the port lacks; ARP is answered if nobody has it** | existing leases stay good | a guest without a router now waits for its connections to time out, where ARP used to fail in 3 s |

A VM that has the gateway's address itself was a further case of the same kind: it was named its own address as the server.

## The size of a reply

Replies had up to 1,200 bytes, and udhcpc took no lease from one of 725. Now options that do not fit go in the `file` and `sname` fields, and the API
compresses the search list. First-fit in the order of the client's request would not do: a short option can take the main field, and the routes
fit no other. So each further option is accepted only if all can be placed anew, the longest first.

Beside Debian 12's dnsmasq, with the options that Neutron's agent writes, for 20 routes, six search domains and a URL of 72 characters:

| client | Meshgate | dnsmasq |
|---|---|---|
| udhcpc 1.35 | 559 bytes, everything | 508 bytes, no routes |
| dhclient 4.4.3 | 550 bytes, everything | 508 bytes, no routes |

Both clients got the same from both servers for a plain subnet, no gateway, `0.0.0.0` as name server, and empty routes. With an empty `router`
that dnsmasq gave no lease at all, so that case was not compared.

The renewal test first failed in 3 of 6 runs with udhcpc, and the server was suspected. But the answer reached the guest's device in 12 runs of 12.
udhcpc sends from a socket that it then closes, and on a veth the answer can evidently come before that. The test now counts the answer on the device.

## A router's stale MAC

| option | loses | against |
|---|---|---|
| Route a frame for an unknown MAC by the subnet's gateway | nothing | a guess. If the guest's next hop was a firewall VM that is gone, its packets go around it |
| Remember deleted interfaces | nothing | a snapshot or a move forgets them |
| Announce each new interface to local guests | nothing | missed while the agent is down or the VM moves |
| **Derive the MAC from the network and the address** | nothing | covers only interfaces made by `subnet_id`, from now on |
| **Answer a frame for an unknown MAC with a gratuitous ARP** | that frame | |

The last two need no state, and both were built. The first serves the usual case, and is also what ARP says of a gateway that nobody has yet. The second
serves every other. The reproduction now shows 0 s. The Linux test checks each by itself, with the guest's own probing turned off.

## A router's pings

Gateways knew a router's address only from its VMs' NAT ranges, so a router with no VM, or without source NAT, was unknown to them. The router's record
now has the address. Ranges still serve for further addresses, and for records of 0.2.0. An API server leaves the field empty while a process of 0.2.0 is connected,
because an old API server would change the address and keep the field.

The VM's own host answers only echo requests. Taking all packets for that address, as for an interface's, would break hole punching between two VMs behind one router.

The simulator was not run before this landed, and most seeds then failed: its checks took a gateway's own answer for a forgery.
