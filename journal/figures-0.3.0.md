# The main job on the way to 0.3.0

Runs that [later ones](../docs/performance.md) have replaced. Each had 4,000 hosts on a virtual machine with 32 EPYC cores that ran nothing else, and a static agent
without whole-program optimisation. The first run on a new machine always lost CPU to the hypervisor. That was the older build's, so it flatters each comparison that had no warm-up.

| build | workload, and connections a second | p99 time to effect, ms | µs per connection | result |
|---|---|---|---|---|
| d50a2932 | `corvale`, 20,000 | 298, 104, 110 | 1,054, 902, 865 | passed |
| f910af66, alternately with that | the same | 56, 56, 52 | 822, 819, 811 | passed. The p99 until every host has a change rose from 220 ms to 720 |
| 4a3eb7b8 or its parent | `corvale-failover`, 20,000 | 369, 286, 317 | | passed; the hosts used 15 to 17 cores |
| | `corvale-faults`, 20,000 | 10,202 | | valid, with no violation. The gain is the lab's: 949d090c softens the restarts of hosts |
| | `corvale`, 50,000 | 381 | | passed |
| | `corvale`, 100,000 | 26,349 | | failed: 237,216 connections were dropped, and the hosts' cores were full |
| | `boot-storm` | 1,281, 667 | | both failed: 92% and 97% worked at the first try |
| c48bb6d7 | `dual-stack`, 20,000 | 135 | 1,092 | passed, on a machine that lost 90 s of CPU to its hypervisor. With 359 s lost it failed (7,181 dropped), and with 2,599 s it was invalid |
| a081ff3f | `balancers`, 20,000 | 176 | 1,091 | passed, with 3 s lost. With 329 s lost it failed (4,222 dropped), and with 1,116 s it was invalid |
| ca0e2fc6 | `corvale`, 20,000 | 100, 58, 50 | 923, 813, 762 | passed |
| 90d8e932, alternately with that | the same | 49, 48, 41 | 860, 836, 775 | passed. The API servers' cores rose from 0.53 to 0.65, perhaps by the ledger |

## Three comparisons before the release

Each was on a fresh 32-core machine with 4,000 hosts, alternately. The cells are the p99 of time to effect in ms, and the runs passed unless it says otherwise.

| workload | build | first | second | third |
|---|---|---|---|---|
| `corvale` at 50,000 a second | ca0e2fc6 | 507 | 98 | 82 |
| | ef04daf4 | 679 | 112 | 144 |
| `corvale-faults` at 20,000, on that machine | ef04daf4 | not run | 9,314 | 9,651 |
| `corvale` at 20,000 | 3ed79c6, the first version | never | never; **failed,** with 8,370 mistranslated | never |
| | a872504e | 1,809; **failed,** with 5 applied late, 28 broken and 1,086 dropped | 84 | 83 |
| `corvale` at 20,000, its first 42 s | 94d7b6b6 | 72 | 69 | 65 |
| | with the constants of a3c7a04b and 3e527d56 | 63 | 53 | 51 |
| `boot-storm`, on that machine | 94d7b6b6 | 1,269; **failed** on first tries | 661 | 601 |
| | with those constants | 735 | 576 | 396 |

- We had suspected a regression at 50,000 a second, after one run of 680 ms that broke a connection. Both builds are that slow in a fresh machine's first run. But ef04daf4 is the slower in each pair.
- The second machine's processors waited 158 to 588 s for their hypervisor in each of its first three runs, which include both failures. "Never" means that over 1% of the changes were not seen to work.
- The two constants were timed only together. They cost the relays 0.2 cores.

## Beside 0.2.0

These are the details of [the table](earlier-figures.md#4000-hosts-on-one-machine). Each machine first touched 80 GiB of its memory, and no run was discarded.

**At 68a820b1** every run passed, and no run of either build lost over 0.2 cores to the hypervisor. There was time for only one pair at 50,000 a second.

| workload | seed | p50, p99 | p99 of boots, moves, rules | a write's p99 | first try, % | µs a connection | 70bddfae on that seed |
|---|---|---|---|---|---|---|---|
| `corvale`, 20,000 | 9111 | 6.7, 46 | 48, 25, 60 | 14 | 100 | 854 | 15 applied late; first try 98.2% |
| | 9121 | 5.8, 37 | 40, 17, 44 | 11 | 100 | 761 | 2 late |
| | 9131 | 5.3, 37 | 39, 16, 45 | 11 | 100 | 751 | passed |
| `corvale`, 50,000 | 9114 | 21, 116 | 133, 84, 112 | 26 | 100 | 469 | 25 late, 312 dropped; first try 97.7% |
| `corvale-failover` | 9112 | 28, 360 | 314, 491, 297 | 31 | 99.985 | 1,250 | passed |
| | 9122 | 17, 506 | 676, 506, 418 | 31 | 99.999 | 1,167 | passed |
| | 9132 | 12, 321 | 373, 414, 241 | 39 | 100 | 1,115 | 1 late |
| `boot-storm` | 9113 | 217, 491 | | 250 | 99.93 | | first try 95.6% |
| | 9123 | 191, 560 | | 243 | 99.94 | | 97.4% |
| | 9133 | 215, 535 | | 272 | 99.96 | | 96.9% |

The slowest change after one relay's freeze took 304, 243 and 240 ms. After half of the control plane froze, it took 378, 1,503 and 353.
Machines differ: 70bddfae's p99 in `corvale-failover` was 421 to 638 on this one, and 1,883, 567 and 3,214 beside 46014c22.

**At 46014c22** the machines were others.
Only 70bddfae's first `boot-storm` then lost over 0.2 cores to the hypervisor: 1.6. There was time for only one pair at 100,000 a second, and one of `corvale-faults`.

| workload | seed | p50, p99 | p99 of boots, moves, rules | a write's p99 | first try, % | µs a connection | 70bddfae on that seed |
|---|---|---|---|---|---|---|---|
| `corvale`, 50,000 | 7103 | 52, 221 | 266, 187, 198 | 123 | 99.998 | 543 | 8 applied late, 1,740 dropped |
| | 7106 | 49, 189 | 207, 150, 232 | 84 | 99.999 | 536 | 33 late, 2,607 dropped, 2 broken |
| | 7109 | 23, 183 | 213, 98, 218 | 34 | 99.998 | 500 | 19 late |
| `corvale`, 100,000 | 7203 | 108, 627 | 742, 502, 552 | 354 | 99.65 | 271 | 175 late, 116,173 dropped |
| `corvale-failover` | 7102 | 87, 1,163 | 1,579, 368, 1,174 | 111 | 99.91 | 1,420 | 425 late, 140 dropped |
| | 7105 | 44, 1,098 | 1,437, 484, 1,158 | 59 | 99.98 | 1,371 | passed |
| | 7108 | 24, 913 | 1,163, 364, 998 | 37 | 100 | 1,256 | 43 late, 3,031 dropped |
| `corvale-faults` | 7202 | 6.0, 10,840; undisturbed 7.5, 106 | 19,195, 2,078, 12,956 | 20 | 99.95 | 790 | the generator was late; 1 broken |
| `boot-storm` | 7101 | 289, 652 | | 378 | 99.92 | | first try 93.0% |
| | 7104 | 264, 711 | | 281 | 99.94 | | 95.8% |
| | 7107 | 243, 566; **1 broken** | | 320 | 99.94 | | 95.9% |
| `dual-stack`, 20,000 | 7204 | 6.2, 50 | 54, 31, 67 | 12 | 100 | 896 | |
| `balancers`, 20,000 | 7205 | 6.9, 51 | 63, 33, 58 | 11 | 100 | 1,018 | |

- **Wrong guess: that failover had regressed** since 4a3eb7b8. After one relay's freeze the slowest changes took 1,908, 1,804 and 1,505 ms. [Both builds do that](failover.md#agents-that-nobody-called).
- **Wrong guess: that a wake-up is 2.7 times its floor.** That was [at half scale on a Xeon](full-cores.md#the-floor). With 4,000 on the EPYC, `bare_hosts` takes 262, 193 and 170 µs a connection
  at 20,000, 50,000 and 100,000 a second. That is over half of what real hosts take at 50,000.
- The other floors are from [large-edits](large-edits.md) (boots and subscribers), [failover](failover.md#from-the-election-to-the-hosts) (timers), [full-cores](full-cores.md#a-gateways-memory)
  and [write-tail](write-tail.md#an-api-servers-memory) (memory). Those for timers and memory are of this design, and not of the hardware.
- At 90d8e932, `boot-storm` had a p99 of 936 (failed on first tries), 516 and 473.

## The broken connection

In `boot-storm` on seed 7107, a standing connection from the outside to a floating IP worked 1.9 s into the warm-up. Its next request, at 3.5 s, was answered 3.01 s later.
The logs were not kept, and a second run of that seed did not break. **The cause is not established.**

- A guest sends at 0, 0.2, 0.6, 1.4 and 3 s. So four tries were lost, each through a gateway drawn at random, and none was answered late.
- The seed's plan has no change to that VM or its address. Its tenant only deleted and booted two other VMs.
- The host's agent may not have run for 2.4 to 3 s. It would then drop all four as `overdue`. We stopped six of 200 agents for 2.8 s each, and two connections broke with answers after 3.00 s.
- Wrong guess: that the agent waited for the disk. The benchmark keeps a host's files in memory.

## Checks that CI does not run

One run each, with the programs of 46014c22, on a shared 32-core machine whose load was up to 310.

| check | result |
|---|---|
| `tests/openstack/lab run`, with 0.2.0 as the earlier release | 44 of 44 passed. Four live migrations took 102 to 157 ms, of which the network had 2 to 12 |
| imports from Neutron 29 | 3 of 3 passed |
| `benchmarks/metadata-and-dns.py 10` | 1,000 guests with 20 requests each were served in 26.2 s by a stand-in for Nova, and none failed |
| `benchmarks/segments.py 10 200` | The worst of six failovers reached the last VM in 4.7 and 29.3 ms. No broadcast was missed or doubled |
