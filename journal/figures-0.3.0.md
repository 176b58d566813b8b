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
