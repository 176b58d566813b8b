# Lists at a million ports

## The problem

A list rendered each candidate as JSON and then filtered it. A few filters had an index within each tenant, so an admin's list also visited every tenant.
On a real cluster with a million ports, Nova's query for a network's DHCP ports took 880 ms, a port by its MAC 9.4 s, and the first 100 ports by date 10.8 s. Every other admin's list waited behind those.

## The options

| design | verdict |
|---|---|
| One more index for each slow query. | A spike with two took the DHCP query to 1.3 ms. Each adds a branch to the choice of candidates, and none gives an order. |
| Sorted indexes in each tenant, merged for an admin. | A later page would seek in 30,000 tenants, and each write would update them twice, in its draft and in the view. Not built. |
| One persistent set of (digest, resource). | A digest has no order, and a prefix does not order names such as `instance-0001`. Not built. |
| **One catalog of (kind, attribute, value, resource) for the whole cloud, in chunks of 128.** | Chosen. |

The resources of one value are in the default order of a list. So filters, and what the caller may see, are intersected by leaps, with no estimate of their sizes.
Up to 1,000 matches are sorted directly. For more, the list goes through the sort key's values and keeps those that some match has.
The catalog only chooses candidates: the access check and the filters still judge each row. `every_list_has_what_a_plain_scan_finds_in_the_same_order` compares random lists with a plain scan.
Every other test of requests with under 100 ports checks after each write that the updated catalog equals a new one.

## What it gains

`cargo run --release -p meshgate-neutron --example list_cost` builds a million ports in one process, and times a request without HTTP or the store's confirmation. The times are medians of 9, in ms.
The column "before" is from the real cluster, whose tenants differ a little, and includes about 1 ms for those two.

| list | before | admin | a member with 135,000 ports |
|---|---|---|---|
| ports by `device_id` | 114 | 0.02 | 0.02 |
| ports by MAC | 9,418 | 0.02 | 0.02 |
| the DHCP ports of a network of 100,000 | 880 | 0.01 | 0.01 |
| external networks | 470 | 0.01 | 0.02 |
| ports by a part of their address | | 4.9 | 5.4 |
| the first 100 ports | 270 | 1.0 | 0.8 |
| the same by date | 10,802 | 1.1 | 3.7 |
| the same by id; by name | | 2.0; 1.0 | 1.9; 1.3 |
| one large tenant's first 100 by date | | 3.6 | 3.5 |

**The first version missed the target.** The largest member's sorted pages took 14 to 19 ms. It filled its Bloom filter by leaps, and hashed every other tenant's entry. Reading whole runs, and first comparing with the span of the matches, gave the figures above.
The first run shared its core with a compiler, so these changes gain less than that suggests. That member's filter by `binding:host_id` took 1 s to find nothing, and now finds nothing at once.

The step `lists` of `benchmarks/growth/run.py` was run once, on 100,000 ports, on three cores that a compiler and two other clusters kept full. The medians were 1 to 14 ms, and five of 46 were over 10. The slowest call took 119 ms.
A write took 7.1 ms alone and 7.3 ms while a scan of all ports ran, and a page 8.4 and 8.1. [A real cluster of a million ports](size.md#lists) was measured later, when the catalog also left the thread that follows the store.

## What it costs

| at a million ports | |
|---|---|
| memory | 530 MiB more resident after building a second catalog, or a seventh of an API server's. By counting, its entries take about 350 |
| a write, on the thread that follows the store | 86 µs for a new port, 20 for a move and 58 for a deletion. The first run had 74, 17 and 49 |
| a start | 5.5 s on one core, and 6.8 s in the first run. `Catalog::built_by` can spread that over cores, which was not measured |

A router's port on the external network has all of its NAT addresses, and changes with each edit of that router. The first version so made a new route cost more in a large tenant, which a test of scaling caught.

## What is still slow

- A list with no `limit` costs its rows. Nova counts a project's ports with `fields=id` unless the quota is -1. That now skips rendering, and takes 160 to 270 ms for 135,000.
- A filter or a sort key that the catalog lacks still reads every candidate. A port's `status` cannot be indexed, because it follows from what hosts report.
- `agents` and `network-ip-availabilities` make all of their rows for any page.
