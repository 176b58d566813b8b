# Three seams in the datapath

**The problem.** IPv6, broadcast, metadata, DNS and the load balancer would all have edited the same few functions, and three assumptions stood in their way.

| assumption | what was done | the alternative, and why not |
|---|---|---|
| Three bits of the tunnel header carried nine meanings as plain numbers. A host's ICMP error copied a gateway's bits into the opposite direction, where they meant something else. | `Marks` has a variant for each direction. A debug build checks at sealing that it fits the packet's ends. | A longer header would lower every existing network's MTU. Refusing unknown bits would drop those errors from hosts of 0.2.0, so they read as none. |
| Every stage took `Ipv4`. | They take `Ip`, an enum with one variant so far. | A trait would compile each stage twice, and the compiler would not list what IPv6 lacks. |
| ARP and DHCP were picked out in two places, and `trace` knew neither. | `classify` returns a name and a function. | An enum of services needs a variant and two arms for each. |

A verdict for replication, a target for a proxy and a key for VLAN subports were planned too. Nothing would have used them, so they were left to their features.

The header's bytes are unchanged: the test's golden datagram was made by the code before.

## What each costs

Instructions a packet under callgrind, by [the method of flow-key](flow-key.md), but with the `bench` profile. The range is over the first 16 dumps. Each change is measured against its own base.

| change | commits | instructions |
|---|---|---|
| `Marks` and `Ip` | 0be15397 to 1a14cbaf | +0.4% to +0.9% |
| `classify`, with the changes to DHCP and ARP | cc5fa224 | −1.0% to +2.0% |
| a router's public address answers pings | 756461a6 | +0.1% to +0.8% |
