# What grows with a region: its set-up, its writes and its starts

**The problem.** `region` had [given no result](where-the-time-goes.md#three-more-questions-for-many-machines), the burst of `corvale-churn` took 2.5 s with two API servers on 4 cores, and an API server needed 15 to 27 s to start at a million ports.

All runs here had eight cores that compilers also used, on a machine whose load was 40 to 200. So the CPU times mean more than the seconds, and each figure is one run unless it says otherwise.

## The benchmark's set-up

Planning for 12,000 hosts on 151 machines takes 2.6 s, and the report 0.3. The time goes into loading 780,000 objects through the API.

| 400,000 VMs | with the new order alone | and the rest |
|---|---|---|
| loading | 128 s | 93 s |
| an API server's CPU for it | about 160 s | about 110 s |
| reading everything back | not reached | 20 s, from one server. Two now share it, which was not timed |

- **Hosts start after the load.** Before, each was sent its tenants change by change. For the largest tenant alone that is 128,000 ports of 70 bytes to 12,000 hosts, or 110 GB. Packs have a sixth of that.
  This is a calculation: the lost run's log would have been the proof. The price is that every VM now begins as after a reboot of its host, and asks the gateways about its earlier life.
- Tenants are loaded on all cores, in larger requests that ask only for ids. The largest has more of its 5,000 router interfaces in flight.
- Each phase prints its seconds, and a wait names its machine.

**400,000 VMs on few hosts do not rehearse a region's run.** With 100 hosts the guests never attached, since a host sends its whole list of 4,000 devices for each one. With 600 the run was invalid, and changes took up to 4 s.

## What a write costs

`benchmarks/growth/run.py churn` changes a tenant of 135,000 VMs among a million ports and 40,000 enrolled hosts. It has one API server, which takes every call.

**A write queue that had met a conflict never ended.** It counts as contested for 2 s by its own clock, and is then woken by every new view. But an idle queue gets no ticks, so its clock stood still, and each wake-up began its wait for retirement again.
Every relay's report makes a view, up to 125 times a second. The profile of an idle server gave it away, since it showed write queues at work.

| at 900 writes a second, µs of CPU for a write | the server that had taken the load | a new server, before | a new server, after |
|---|---|---|---|
| the threads for requests | about 1,800 | 885 | 1,024, under a profiler |
| the thread that follows the store | about 340 | 383 | 182 |

The first column already had the catalog off the write path, and had one relay. What the leak cost with 8 or 24 relays was not measured. No server that had taken a load was measured after the fix.

The thread that follows the store matters most, because every read and every `ACTIVE` waits behind it. These left it, and were not timed apart:

| work | its cost | now |
|---|---|---|
| Entering each commit into [the lists' catalog](lists.md) | 22% of a server during a load | A task does it every 50 ms, and a list does the rest. It is then 17%, so little was saved, but no write waits for it |
| Finding the hosts that no relay vouches for | 16 ms, five times a second | It merges two sorted lists of ids |
| Searching all ports for those of a retired host | 0.5 s at each enrolment | only after a retirement, and by ids |
| Reviewing all prepared moves, and comparing all relays, at each report | not measured | only the report's hosts, and one lookup for each relay |

Relays' reports also no longer wake the reads and write queues that wait for the store. And a router's further address no longer counts the pool's free ones, which was a sixth of deciding in this tenant. That was not timed afterwards.

**The burst was not shown to be met.** Two alternated pairs of a small `corvale-churn`, with 100 hosts and 8 relays, were starved of cores, and all four runs refused writes. API servers used 0.73 and 0.72 cores before, for 15,451 and 15,615 writes, and 0.71 and 0.89 after, for 16,307 and 19,136. That shows no gain.

**A relay's fan-out was left as it is.** With 500 hosts and about 2,000 writes a second it used a third of a core. Two thirds of that were the kernel's sending, and choosing and copying entries took a ninth.

## Raising the rate

The same step, with 500 light hosts on the relay, for 12 s at each rate. All changes are in one tenant, and the load of the machine was 118.

| changes a second | writes answered a second | a write: p50; p99 in ms | refused with 429 | µs for a write: API server; the store's three members; relay |
|---|---|---|---|---|
| 500 | 911 | 49; 110 | 0 | 1,296; 1,239; 379 |
| 1,000 | 1,689 | 392; 689 | 1,239 | 925; 650; 149 |
| 2,000 | 2,259 | 1,193; 2,821 | 5,126 | 805; 525; 127 |
| 4,000 | 3,147 | 3,228; 5,832 | 32,787 | 467; 404; 61 |

Answers include refusals, so **the tenant saved about 1,600 to 1,900 writes a second here, and the rest got 429.** At 4,000 that fell to about 1,500. The latencies of the last two rows include the caller's wait for one of its 1,024 connections.

A tenant's writes are decided on one thread, at about 200 µs each with a million ports. Deciding took 0.4 of a core, and that thread probably got little more among the compilers. That was not traced. With a whole core the limit would be near 4,000 writes a second, by calculation, and the burst asks 3,000.
A sixth of that time makes the reply, which another thread could do. The relay, the gateway and the real host were far from their limits.

## Starts

**A slow start could begin again for ever.** A reader leaves a member that has been silent for 2 s. But it asks nothing while it decodes the listing, so on an idle store a decode of over 2 s was thrown away. A relay's log and profile showed that. The silence no longer counts.

| an API server at a million ports, in turn | answers after, s | is healthy after | CPU, s | peak, MiB |
|---|---|---|---|---|
| before | 16.4 | 16.4 | 34 | 6,986 |
| after | 9.6 | 12.7 | 31 | 5,992 |
| before, beside a further compiler | 83.6 | 83.7 | 97 | 7,018 |
| after, the same | 21.2 | 26.6 | 30 | 6,092 |

The third run probably read the store several times. Its log was not kept.
A server now answers all but lists before its catalog is built. It is healthy only afterwards, so that a load balancer sends it no list that would wait.

**All three targets are still missed.** A relay took 7.5 to 9 s and 7 to 15 s of CPU, and nothing but that silence was changed for it. [The join](packs.md) was not run again.

| before these changes, s | the listing | decoding | building tenants | the catalog | the rest |
|---|---|---|---|---|---|
| an API server | 4.8 | 1.1 | 3.5 | 2.8 | 2.1 |

The listing is one goroutine in each of two members, and took 3.6 s at best. So it alone misses a relay's 3 s. Half of it was lookups in the set of recently changed keys.
A checkpoint would remove that column and no other, which would leave an API server 5 s until it answers and a relay 2.5. It would meet both targets when it is recent enough, and was not built, [for the earlier reasons](starts.md#why-there-is-no-checkpoint).
Listing the compacted revisions on several cores is the cheaper thing to try first.

## Lists

The first real cluster of a million ports with the catalog, in two runs of `lists`. The second had the later code, and a load of 165 against about 50. Times are an admin's medians in ms, with the store's confirmation.

| | first run | second |
|---|---|---|
| Nova's queries by device, host, MAC, address and network; floating IPs, subnets, networks and groups | 2.2 to 4.0 | 1.8 to 7.0 |
| first pages of 100 ports, in any order | 5.4 to 8.7 | 6.6 to **24** |
| all ports of a project with 750 VMs, without a limit | **17** | **25** |
| ports by a part of their address | **34** | **27** |

The last reads every distinct address of the cloud. The one before it costs its rows.

## Wrong guesses

- That the set-up had something superlinear. It is linear, and the objects are many.
- That the catalog's cost was in copying its nodes for each view. Entering in place saved under a quarter, and the rest is 17 searches for each port.
