# IPv6

Flows and rules held both families, but the API refused IPv6 subnets and hosts dropped the frames. 76 of OpenStack's API tests failed for that.

## Headers and fragments

A firewall that does not reassemble must be sure that the guest reads the transport header that it has judged.

| option | verdict |
|---|---|
| Reassemble on the host | memory for each datagram, and a share of it for each tenant. Not built |
| Trust guests to drop overlapping fragments (RFC 5722) | the firewall would depend on the guest |
| Limit the chain to 256 bytes, demand it whole in the first fragment, and refuse later fragments that begin within 276 | chosen: it needs no state |

IPv4's rule refuses only low offsets of TCP. That would not do here: a receiver joins IPv6 fragments whatever protocol the later ones name.

## How a gateway finds a port

A list of routed addresses in each port, like floating IPs, would miss address pairs and static routes, and a router's edit would rewrite all its ports.
Gateways already held each tenant's routers, to check stale hosts. So they are now sent every port that has IPv6, and run the hosts' own route lookup.
The price is that they also hold ports with only private prefixes, and that they cannot keep an open connection clear of a new route.

## Who may have a prefix

Ranges of different lengths overlap without having the same key, so a guard on the key is too weak. One lock for all claims would make tenants
take turns. So a /64 guards its own key, and only other lengths and edits of shared pools take the lock (`writer/write/prefixes.rs`). Neither design was timed.

## What real guests showed

A QEMU guest never got its link-local address. Its TAP had the guest's MAC, so the host's kernel had that address too, and duplicate detection failed.
IPv4 had hidden this. With `deploy/taps.nft` the kernel did not hear the guest, and it now sends no IPv6 on a TAP either.

Wrong guesses about Neutron 29, which the comparison found: a port gets its SLAAC addresses even if it asks for others or for none, and
a pool's subnet has its gateway at `::1` only if no `cidr` is given.

## Speed

`benches/host.rs` with `warm packets` and `warm ipv6`, in the `bench` profile. Instructions are counted as in [flow-key](flow-key.md).
Times are medians of three alternating runs on a busy machine.

| a sender's UDP packet | IPv4 | IPv6, B-trees | IPv6, hashed |
|---|---|---|---|
| 10 VMs, later packet | 5,937 instructions, 679 ns | 6,267, 764 ns | 5,654, 708 ns |
| 10 VMs, first packet | 7,654, 864 ns | 8,595, 966 ns | 7,925, 900 ns |
| 40,000 VMs, later packet | 11,596, 1,283 ns | 12,940, 2,544 ns | 11,355, 1,498 ns |
| 40,000 VMs, first packet | 13,310, 1,636 ns | 15,379, 3,918 ns | 13,547, 2,454 ns |
| bytes a port | 189 | 508 | 573 |

The target was 15%. Small tenants meet it, and TCP's twelve figures are within 11%. The largest tenant misses it with equal instructions, so probably by cache misses:
a port's IPv6 address is not in its row.

IPv4 pays for the second family. Its target was 3%, which a sender misses:

| instructions, IPv4 | the parser of two families | the rest |
|---|---|---|
| a later UDP packet, out | +3.6% | +1.8% |
| a full TCP segment, out | +2.2% | +1.7% |
| a full TCP segment, in | -0.1% | +0.3% |
