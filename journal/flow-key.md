# One flow key for IPv4, IPv6 and every kind of NAT

**The problem.** A flow was an IPv4 tuple and one public address, packed into seven full words. IPv6
did not fit. Nor did a load balancer, which changes the *other* end. And the tables kept their prefix
lengths in a `u64`, which cannot hold /64 to /128.

Figures are instructions per packet, counted by valgrind, because the machine's load average was 40 to
130. They are from `benches/host.rs`, built as the agent is:

```
cargo bench --profile agent --no-run -p meshgate-datapath --bench host
valgrind --tool=callgrind --toggle-collect='*one_packet*' --dump-after=host::median BINARY warm
```

Each dump is one figure of the benchmark, over 9,999 packets.

## Two tuples

A flow now has an original and a reply tuple, as in Linux's conntrack. A packet that matches one is
rewritten to the reverse of the other, so SNAT, DNAT and both together are one function.

The second tuple needed six more bytes in a line that had none. We took the record's check word. It
marked the record as present and checked its content, but the rollback guard's
[digest](flow-table.md) is computed from the same content, so a damaged record was caught twice. One bit
now marks it, and 16 are spare. A test damages every word, and expects the table to be refused.

## Where an IPv6 flow goes

Four IPv6 addresses are 48 bytes more than four IPv4 ones.

| layout | IPv4 flow in the file | IPv4 SYN, out and in | later packet | against |
|---|---|---|---|---|
| **One line for IPv4, an aligned pair for IPv6** | 64 bytes | 5,342, 4,886 | 3,839 | A table that is more than half full may have no free pair. |
| Two lines for every flow (1606c73) | 128 bytes | 5,544, 5,089 | 3,878 | Half as many flows in a file, and twice the pages. |
| A second file for IPv6 | 64 bytes | not built | | Two digests, two sweeps, two numberings of slots in a migration, and a capacity to divide in advance. |
| A second line anywhere, with a pointer | 64 bytes | not built | | A dependent cache miss for each IPv6 packet. |

The second line starts with zero, so by itself it looks like a free slot. It is written first, and the
one store that commits the first line commits both. The test that kills before every store now has
both families too.

## One type, or one for each family

The stages could be generic over the family, which costs IPv4 nothing, or use `IpAddr`. Generics would
have put a type parameter on about a dozen types that every later feature touches. So we built the
plain one first, to see what it costs. The IPv4-only code is what generics would give at best.

| | IPv4 only | with `IpAddr` (951c28d) | with verdicts, counters and indexes too | after removing copies |
|---|---|---|---|---|
| SYN out | 5,222 | 5,276 | 5,870 | 5,358 |
| SYN in | 4,707 | 4,840 | 5,432 | 4,900 |
| ACK that ends a handshake, in | 3,759 | 3,907 | 4,443 | 3,996 |
| 1,280 bytes of data, out | 7,475 | 7,572 | 7,931 | 7,549 |
| later UDP, switched | 3,865 | 3,845 | 4,238 | 3,836 |
| first UDP, routed among 40,000 VMs | 5,415 | 5,641 | 6,329 | 5,721 |
| a TCP connection's six segments, at both hosts | 62,864 | 64,029 | 70,214 | 64,535 |

It cost up to 4%, and we kept it. The last two columns include the split of `Host` into stages, which
was made at the same time. A connection ends up 2.7% dearer. Four of the 24 figures are more than 5%
dearer, the worst by 6.3%. Nearly all that we won back was copying: a `Flow` has doubled in size.

The tables do keep the families apart, behind lookups that take either. With 29,000 ports the live heap
went from 2,236 to 2,249 KiB. The benchmark prints 2,448 KiB in place of 2,244, but that is a hole in the heap:
after `malloc_trim`, which the agent calls, the figures are 2,148 and 2,132.

**We missed migration at first.** The new host's copy held unpacked flows, and was read while the VM
was frozen. With 100,000 flows the freeze went from 4.3 ms to 9.5 ms (the best of three runs). The copy
is now packed, and has counters: 5.3 to 9.1 ms, against 4.3 to 5.1 before, in four alternating runs.
A flow's record in a state message has grown from 56 bytes to 64.

## Counting flows without reading them

A scrape read every flow, up to a million, on the packet thread.

| option | against |
|---|---|
| Count what is stored, as Linux does | Nothing sweeps an idle host, so it would report its last burst for ever. |
| Sweep on a timer | It wakes 4,000 idle agents. |
| **Count flows by when they expire,** in a small timing wheel for each timeout | 600 bytes for each timeout in use, and up to 160 instructions when a timer changes. A flow may be left out for the last sixteenth of its life. |

## Lookups that grew with the tenant

A review stopped a host for 20 s with one frame. `hostile_tenant` in the benchmark has that shape: ports
with 32 address pairs each, and two routers that route to each other.

| | before, 10 ports | before, 9,900 | now, 10 | now, 9,900 |
|---|---|---|---|---|
| a packet in the loop | 36 µs | 41 ms | 1.6 µs | 2.6 µs |
| an open connection, under eight newer routes into the loop | 284 µs | 713 ms | 6.1 µs | 5.3 µs |
| a frame for a MAC that they all share | 0.6 µs | 117 µs | 0.7 µs | 0.6 µs |
| deleting a group's last rule | 0.6 µs | 12 µs | 0.5 µs | 0.2 µs |

"Before" is one run of a release build at a load average of 124. "Now" is the worst of three runs of the
agent's build at about 50. Only the orders of magnitude mean anything.

Pairs are indexed by prefix and by MAC, and only for ports that are bound and up, so the winner is the
first entry. The obvious cure for loops is to stop at a repeated router. But `traceroute` must hear from
the router at which the TTL really runs out, and the retries for an open connection would still pass the same
routers up to 33 times. So each router's decision is remembered for the length of one packet, which
mends both and changes no answer. A model without indexes agrees with the old code and with the new,
and the simulator's totals over 2,000 seeds did not move.

**Still bounded only by limits:** one packet can make each of a tenant's routers (100 by default) decide
once, and a port's forwards (up to 1,024) are still scanned.

## What IPv6 and a load balancer still need

- A parser that fills `PacketMeta`, a rewrite for IPv6's header, and ICMPv6's types in conntrack and the rules.
- A rule whose remote is a group has no family, so it would admit both.
- A tombstone holds only an IPv4 tuple. A translated IPv6 flow of datagrams needs a larger one.
- A later fragment has only the VM's address translated, and a packet from another port is looked up
  only as an untranslated one.
- The quota of a VM counts flows, and not slots.
