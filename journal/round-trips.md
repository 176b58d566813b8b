# How many round trips a change takes

**The problem.** [On 96 machines](many-machines.md#96-machines-at-72539306) the median boot took 13 bare round trips, a move 6 and a write 3.
That run could not tell steps in a row from the slowness of busy machines.

`benchmarks/round-trips/run` can. It puts a calm fleet of 200 hosts on 24 network namespaces, and gives every round trip between them 20 ms.
One tenant boots 20 VMs a second, which is as many in a round trip as Corvale's largest had on the 96 machines.

## The steps

| | round trips | |
|---|---|---|
| a write | 3 | caller to API server, that to the store's leader, and that to a follower |
| a read | 3 | the same, because the leader must ask whether it still leads |
| a rule | 3.5 | the write, which reaches the hosts as its answer reaches the caller; and the way back of a probe's answer |
| a move | 3 | the old host freezes its table; then to the gateway, and from that to the outside server |
| a boot's packets | 5.5 | the write; a half in which the VM is told to start; two to the outside server |
| a boot's `ACTIVE` | 6 | the write, and one read. The hosts' confirmations come meanwhile |

The only sync of a disk on any of these paths is the store's log, which the leader and a follower write side by side. This is by reading the code.

## What was removed

Each row adds one change to the row above. Figures are the median and the p99 in bare round trips, from one run of 15 s each.

| | write | move | boot | all changes |
|---|---|---|---|---|
| before (ef04daf4) | 3.0, 5.0 | 4.0, 4.9 | 8.4, 10.6 | 7.7, 10.4 |
| An idle host checks its gateway while it pulls an arriving guest's flows, and not afterwards. | 3.0, 5.0 | 3.0, 5.0 | 8.6, 10.6 | 7.6, 10.5 |
| A read does not wait for the one under way. | 3.0, 4.9 | 3.1, 4.9 | 7.5, 9.5 | 7.0, 9.4 |
| **A write does not wait for its tenant's transaction in flight** (c17a3649). | 3.0, 3.3 | 3.0, 3.3 | 7.0, 7.5 | 6.8, 7.4 |

For the last row, a version cannot guard the second transaction, because another server may have written the same version as the first. It guards the
first one's head and random mark. A global key would have done that too, at two more keys in every transaction. A tenant has at most three in flight,
and only while no other tenant waits for the store. On one machine, with 1,500 hosts on 12 busy cores, the writes' p99 was 15 ms without this and 9 and 26 with it, so that shows no gain.

**Not built:**

- A read in two round trips, with the API server asking the leader and a follower at once. It would restate Raft's rule for reads outside etcd.
- Checking the gateway when a port is bound. That is the step by which a boot's packets take 6.7 and not 5.5, on an idle host. A real guest sends its first packet seconds later, when the check has lapsed.

**The target of 2.5 times the bare round trip's p99 is out of reach on that network.** It is 61 ms, and the writes alone had a p99 of 54. A boot needs twice a write's steps,
and ends with the slowest of 17 probes. So steps explain 8.4 of the 13 round trips, and the rest is the spread of that network and its busy machines. The 96 machines were not run again for this entry.

## Two constants, on one machine

A profile of 1,500 hosts showed their cores full for as long as an edit took. The edit cost a host 60 µs, of which about 25 were placement that had been put off and rode along.
In a storm, the hosts had nothing to do while the API server decided 1,000 boots, and then got nearly all at once.

A relay now puts off 128 bytes of placement and not 1 KiB, and a transaction ends at 192 records and not 1,024. These are three alternating runs each with 4,000 hosts on a quiet 32-core machine,
and `corvale` ran for 42 s at 20,000 connections a second.

| ms | before (94d7b6b6) | with both (41e71c9b) |
|---|---|---|
| `corvale`, p99 | 72, 69, 65 | 63, 53, 51 |
| its relays' cores | 1.6 | 1.8 |
| `boot-storm`, median | 549, 421, 412 | 226, 259, 232 |
| `boot-storm`, p99 | 1,269 (failed: too few first tries), 661, 601 | 735, 576, 396 |

They were timed together. No transaction of `corvale` comes near 192 records, so its gain is the first constant's. Another machine had given 41 to 49 ms for the whole 70 s, so compare only within this table.

An edit could also have left the other tenants' placement behind. A host's revision would then no longer say which config it has, and its rollback guard relies on that.

## An API server's memory

**Wrong guess:** that the peak came from the ledger, which queues up to 1,024 views of the store. I had it queue only their differences, and ended idle threads after 1.5 s (c60f30a0).
With 90,000 VMs on 60 hosts, a server then kept 580 MiB after a peak of 1,820, against 565 and 690 after peaks of 1,180 and 2,870. The 565 had shorter delays for the allocator's purging. It was not kept.

The peak is in the heaps of the threads that take over while bulk requests are decided. There were 69 to 127, and the memory went back only when they ended. A first version kept them alive by accident, and stayed at 950 to 1,900 MiB.
