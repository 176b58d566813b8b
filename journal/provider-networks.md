# Bridging to a physical network

## The problem

A provider network joins VMs to a physical Ethernet on many hosts at once. The tunnel joins the same hosts. Two ways between the same places is how loops and duplicates come about.

## The options

Only the last was built.

| | for | against |
|---|---|---|
| Everything on the wire, as OVN does | One medium, and the wire's full MTU | A receiver knows the sender only by its MAC, so any physical machine can pose as a member of a group. No encryption, and a move loses what is in flight. |
| Between ports always the tunnel; a broadcast by both, and receivers drop wire frames from ports' MACs | The least change | A host that lacks a new port takes its broadcast from the wire, and again from the tunnel once the config has come. A MAC behind a port without port security is in no config at all. |
| **The sender picks one medium:** the tunnel for unicast between ports' own MACs, and the wire for all else | No receiver has to recognise a second copy | The MTU is the tunnel's. |

The second was the first plan. It fails because it has the receiver infer what the sender did.
For the same reason a host learns no MACs on such a network: a learnt MAC would change medium in mid-connection, and its flow would have the wrong peer.

## A member's broadcast

The choice above still put broadcasts on the wire, and a receiver took the source MAC as proof of the sender's groups. An outside check sent one from a VM without
port security, with a member's MAC and address, and it passed a firewall that admitted only members.

| | against |
|---|---|
| The sender's host refuses other ports' MACs | Physical machines, and hosts that lack the port, still can. |
| The wire proves no membership, and that is all | Multicast VRRP stops working under the default group. |
| Ports that admit it only as a member's take a copy from the tunnel instead | A rule that is added between the two copies lets both pass. |
| **Such ports get it once both copies have come** | A table of digests, and a tunnel packet for each host of a member. |

Only the last was built. Every delivery uses up one copy from the wire, so no change of config can double a frame.

## Moves

The wire has no generations. A flooded frame reaches both the old host and the new, and a paused new host may read it long after the old one has delivered it.
So a port gets only frames that the kernel stamped after it became active, and the old host has been frozen before that. What remains is the difference between two of a switch's queues.
Nobody can be asked for that, so 10 ms is allowed for it, and stated as a limit.

QEMU's first RARP is what tells the new host that the guest has come, so the port is not yet active then. The host therefore announces the MAC itself when it is.

## A wrong guess

The host answered ARP for its DHCP server's address, which is the subnet's gateway. On a provider network that is the physical router, whose traffic it would have swallowed.
