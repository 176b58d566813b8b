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

### Winning it back

These counts are from the `agent` profile. Other features arrived between the first two rows, and between the third and the fourth, so those steps are not IPv6's alone.

| instructions, IPv4 | a later UDP packet, out | a full TCP segment, out | in | bytes of a dual-stack port |
|---|---|---|---|---|
| before IPv6 | 4,660 | 6,448 | 7,120 | |
| before this work | 5,415 | 7,139 | 6,993 | 462 |
| a port's first IPv6 address in a column beside its row | 5,417 | 7,141 | 6,993 | 143 |
| ports read once, and a sum made for short headers | 5,234 | 7,074 | 7,048 | |
| both families' packets begin with the same fields | 5,147 | 6,973 | 6,987 | |

IPv6 had cost a sender about 250 instructions. UDP has them all back, and TCP two thirds, which leaves 1.3%. A sender is still 8 to 10% above the first row,
and the rest of that was not traced to its causes. An IPv4-only port takes 91 bytes. A wider row was not tried, since every IPv4 port would pay for it.

| IPv6's time over IPv4's, at 40,000 VMs with 10 and 1,000 rules | before | after |
|---|---|---|
| a first packet, out | +28%, +32% | +12%, +15% |
| a later packet, out | +6%, +10% | +9%, +13% |
| a first packet, in | +4%, +8% | +6%, +9% |

Those are medians of 48 alternating runs on a busy machine. In the quickest tenth of the runs a first packet is +19%, so it is at the target's edge.

Between Linux guests, before these three changes, `benchmarks/one-host/ratio.py meshgate meshgate,OVER_IPV6=1` gave IPv6 these shares of IPv4's rate.
They are medians of three rounds on 16 cores of a busy machine, and single rounds were up to 28% from their median.

| | a TCP stream | connections | small datagrams |
|---|---|---|---|
| to another host | 1.03 | 0.96 | 1.14 |
| through a gateway | 0.97 out, 0.94 in | 0.99 | 1.11 |

### The rest of the sender's cost

Further features took a sender to 14% above the first row. A profile by line showed no costly one. It showed many small functions that were no longer inlined, and a flow that is copied four times, field by field.
Each row has those above it. Times are medians of 15 alternating runs on a busy machine; a later UDP packet took 589 to 639 ns in the first row, and 522 to 584 in the last.

| IPv4 | a later UDP packet, out | a full TCP segment, out | in |
|---|---|---|---|
| before | 5,314 instructions, 593 ns | 7,140, 969 ns | 6,994, 756 ns |
| ten functions inlined; side effects out of line; no 128-bit time | 5,167, 589 ns | 7,012, 968 ns | 6,931, 749 ns |
| a tag of their own for `CtState`, `Target` and `Verdict`; seven more inlined | 5,010, 563 ns | 6,850, 921 ns | 6,869, 733 ns |
| the verdict built in each arm; eleven more inlined | 4,879, 544 ns | 6,741, 915 ns | 6,877, 726 ns |
| two of those undone, and four lookups and parsers inlined | 4,781, 528 ns | 6,651, 876 ns | 6,772, 716 ns |

That is 2.6% and 3.1% above the counts from before IPv6, and the benchmark's code grew by 33 KB. Inlining `Executor::pass` was a wrong guess: the loop around it then began with 86 instructions of set-up.
Cold caches were not timed. The copies of the flow remain, at about 170 instructions.

By release 0.3.0, later changes had put a sender back at 4,962 and 6,868 instructions, both 6.5% above the counts from before IPv6. **So the target of 3% is missed.** Those changes were not timed one by one,
and the benchmark is built without the agent's recorded profile. In the same build IPv6 takes 2 to 12% longer than IPv4 over 14 figures, each a median of 15 alternating runs. That meets its target of 15%.

### Where the last 6.5% go

At 46014c22 the three counts are 4,965, 6,871 and 7,006. To meet the target a datagram must lose 165 instructions, and a segment 230. Callgrind's count for the segment has these candidates.

| instructions | where |
|---|---|
| 85 | calls that only find a feature unused: `report_datagrams` 26, `wire_for` 23, `count_balanced` 21, `check_community` 15. Each is marked `#[inline]` and is not inlined, probably because its rare path is in the same function |
| 117 | the meters, which every tenant needs: `meter` 90, `scope_on_arrival` 16, `end_burst` 11 |
| 45 | NAT's state, for a flow without NAT: `Lineage::of`, `may_use`, `snat_pool` |
| 164 | the four copies of the flow |
| 67 | making the empty `SmallVec` in `lookup_route_to`, which a path through one router never uses |

Three builds then tried some of them. Each row has the one above it. None was timed.

| instructions, IPv4 | a later UDP packet, out | a full TCP segment, out | in |
|---|---|---|---|
| before | 4,965 | 6,863 | 6,995 |
| the four features' rare paths out of line; the meters and `may_use` inlined; the `SmallVec` made on first use (75e3f6d1) | 4,857 | 6,726 | 6,902 |
| the rare paths of `wake` and `PerWorker::of` out of line; `lag`, `check_new` and `number` inlined (fc14aeb0) | 4,831 | 6,700 | 6,883 |

That is 3.7% and 3.9% above the counts from before IPv6, so **the target is still missed,** by 31 and 59 instructions.

The first step's parts were not built singly. By function, a segment lost 77 instructions of the four features, 117 of the meters and 15 of `may_use`, and their callers gained 72.
**Wrong guess:** the `SmallVec`. `lookup_route_to` takes 164 instructions with and without that change. The copies of the flow were not tried.

## Judges for two families

The benchmark's oracle and the simulator's checks used IPv4's types throughout. Making them generic would have enlarged every segment and connection
of the existing workloads, and touched every rule. Instead both keep naming each end by an IPv4 address, and only the code that writes and reads bytes knows its IPv6 one.
So the same rules judge both families, and a seed keeps its plan. The price is that neither has IPv6-only networks.

- Half of the workload's tenants have equal private prefixes, because a mix-up of tenants cannot show with public ones.
- Each edited rule has one family. Two rules would take two calls to delete, and the oracle would need a state between them.
- Neither found a wrong answer in IPv6. The simulator's two alarms were its own: a prefix had gone to the sender's tenant, whose host needs no gateway to reach it;
  and a floating IP had gone to a second VM and back within one handshake, where the first had a flow that the check had not noted.
- Tempest had skipped its 16 tests of the three modes for want of an option. Two of them failed, on the words of an error.

## Floods

A gateway's kernel thins a flood by its destination. An IPv6 flood can use a new address for each packet, which would fill the filter's 256 entries and match none again.
So a /64 is one entry, and each family has 256. The flooded subnet's other VMs are thinned too. That was tested for what it drops, and not timed under a flood.

## Single addresses on an external network

Ports of many projects, and routers of many tenants, draw on one external subnet. At first a port got no pooled address on a public one, because the next project could have had it at once, and a router got none at all.

Each such address is now a claim, a range of length 128 in its subnet's own space, so the rule for prefixes quarantines it with no new record. It is drawn at random, so that two API servers seldom race.
After a restore a gateway keeps a prefix by its subnet, which says nothing of who had each address. It could have kept each port's address as for IPv4, at a lookup for every packet. It keeps nothing of such a subnet instead.

An IPv6 underlay was then tried between namespaces joined by a bridge, with the control plane on IPv4: 5 MB each way between two hosts and through a gateway, before and after a move and a restart, with no fragment. That was one run, by a script that is not kept.

## An underlay without IPv4

`deploy/rehearse`, with each machine's address changed to one of IPv6, passed once: the store, relays, API, tunnels, a rolling restart and a restore, with an MTU of 1,350 and no fragment.
But that needed brackets in `ADDRESS`, since the units put a port after it. `found` and `join` wrote none, so a packaged install could not start. The lab's `::1` had hidden that, because it runs no unit.

| option | verdict |
|---|---|
| Let flags take `fd00::1:9696` | that is also an address without a port |
| A second setting, with brackets | an operator who changes the address must change both |
| Brackets in `ADDRESS` | chosen: no unit and no IPv4 file changes |

## The newer features with both families

Linux guests used address groups, stateless groups, a router's QoS policy and a trunk once each, through a move and a restart, by a script that is not kept. So did keepalived on a network without IPv4:
by multicast, by unicast and with a virtual MAC. No packet got a wrong verdict. Three streams of both families on two hosts got 9.5 to 10.3 Mbit/s under a router's limit of 10, also with the store and a gateway dead.

The one wrong answer was in `meshgate trace`, which described a rule with an address group as "from anywhere". A subport that had no NAT looked like a second, but its parent had none either: no hook had reported that guest.
