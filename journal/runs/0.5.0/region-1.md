# Where the time goes: region (scale 1, seed 1, duration_s=28, event.0.at_s=16, traffic.connections_per_s=25000)

12,000 hosts, 16 gateways, 400,000 VMs, 16,000 networks, 110 machines; started and loaded in 77.8 s, measured for 28 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 580538 applied_late, 2747 broken_connections, 17413 damaged, 316517 wrongly_dropped, first try 54.6929% is below 99%, tenant 2130's first try 0% is below 95%, newly ACTIVE ports' first try 66.5392% is below 95%, spot check full_mtu: 52.5714% is below 95%, spot check fragments: 47.6454% is below 95%, spot check order: 87.1921% is below 95%, spot check callee_first: 88.1856% is below 95%, spot check icmp_error: 0% is below 95%, standing connections' first try 88.2559% is below 99%, 1% or more of the boot changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 2,885 | never; never | never; never | 90; 13,770 | -; - | never from 0 s | never; never | never; never* | never; never |
| boot | 2,574 | never; never | never; never | 92; 12,693 | -; - | never from 0 s | never; never | never; never* | never; never |
| move | 99 | never; never* | never; never* | 57; 18,505* | -; - | never from 0 s | never; never* | - | never; never* |
| rule | 119 | 1,806; never | 1,781; never | 85; 3,096 | 21.2; - | never from 14 s | 1,782; never* | - | 1,806; never |
| route | 10 | 3,118; 7,416* | 3,118; 7,416* | 88; 3,118* | 35.3; 2.4 | 7,416 from 13 s | 2,806; 7,416* | - | 3,118; 7,416* |
| floating_ip | 12 | never; never* | never; never* | 12,560; 45,336* | -; - | never from 0 s | never; never* | - | never; never* |
| group | 71 | 1,550; never* | 1,550; never* | 92; 3,364* | 16.8; - | never from 0 s | 1,647; never* | - | 1,550; never* |
| edit on most hosts | 160 | 1,806; never | 1,782; never | 86; 3,118 | 20.9; - | never from 0 s | 1,792; never | - | 1,806; never |
| edit on fewer hosts | 40 | 1,359; never* | 1,286; never* | 86; 2,892* | 15.9; - | never from 16 s | - | - | 1,359; never* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 16.6 ms, and 11.2 within the control plane),
a sync of the store's disk (0.274 ms), a packet on a relay's link (4.12 µs) and a host's wake-up (28.1 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 1,684 | 2,574 |
| the API server has it | 14 | 2,122 | 2,574 |
| it is parsed | 14 | 2,122 | 2,574 |
| its transaction leaves | 338 | 2,513 | 2,574 |
| the store answers | 373 | 2,595 | 2,574 |
| the caller has its answer | 381 | 3,206 | 2,574 |
| relays have it: half | 378 | 3,198 | 2,574 |
| relays have it: the last | 402 | 3,214 | 2,574 |
| relays have sent it: half | 387 | 3,209 | 2,574 |
| relays have sent it: the last | 780 | 3,494 | 2,574 |
| its own host applies it | 480 | 3,222 | 2,574 |
| gateways apply it: half | 398 | 3,219 | 2,574 |
| gateways apply it: the last | 440 | 3,291 | 2,574 |
| probes between VMs: half | 593 | 3,830 | 2,574 |
| probes between VMs: the last | 917 | 8,907 | 2,574 |
| probes by a gateway: half | never | never | 2,475 |
| probes by a gateway: the last | never | never | 2,475 |
| the read that shows ACTIVE leaves | 529 | 3,690 | 2,574 |
| ACTIVE is read | 551 | 3,719 | 2,574 |
| **in effect** | never | never | 2,574 |
| the limit | 92 | 12,693 | 2,574 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 5.5 | 2.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 27 | 12.5 |
| the store: disk and round trips | 22 | 10.0 |
| sending to its host | 23 | 10.5 |
| probes | 139 | 63.0 |
| waiting for ACTIVE | 3.1 | 1.4 |

What came last: a probe by a gateway in 2475, a probe between VMs in 87, ACTIVE in 12.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 54 | 201* | 99 |
| probes between VMs: half | 49 | 4,379* | 99 |
| probes between VMs: the last | 126 | 5,520* | 99 |
| probes by a gateway: half | never | never* | 93 |
| probes by a gateway: the last | never | never* | 93 |
| **in effect** | never | never* | 99 |
| the limit | 57 | 18,505* | 99 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 153 | 10.1 |
| the other probes | 1,358 | 89.9 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 93, a probe between VMs in 6.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.8* | 12 |
| the API server has it | 2.5 | 4.8* | 12 |
| it is parsed | 2.5 | 4.9* | 12 |
| its transaction leaves | 10 | 58* | 12 |
| the store answers | 33 | 77* | 12 |
| the caller has its answer | 37 | 79* | 12 |
| relays have it: half | 32 | 81* | 12 |
| relays have it: the last | 52 | 84* | 12 |
| relays have sent it: half | 39 | 83* | 12 |
| relays have sent it: the last | 124 | 601* | 12 |
| gateways apply it: half | 48 | 96* | 12 |
| gateways apply it: the last | 100 | 228* | 12 |
| probes by a gateway: half | never | never* | 12 |
| probes by a gateway: the last | never | never* | 12 |
| **in effect** | never | never* | 12 |
| the limit | 12,560 | 45,336* | 12 |



What came last: a probe by a gateway in 12.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 5.5 | 160 |
| the API server has it | 2.9 | 15 | 160 |
| it is parsed | 3.0 | 15 | 160 |
| its transaction leaves | 19 | 488 | 160 |
| the store answers | 42 | 520 | 160 |
| the caller has its answer | 46 | 537 | 160 |
| relays have it: half | 43 | 522 | 160 |
| relays have it: the last | 57 | 537 | 160 |
| relays have sent it: half | 48 | 527 | 160 |
| relays have sent it: the last | 121 | 1,003 | 160 |
| gateways apply it: half | 59 | 536 | 160 |
| gateways apply it: the last | 101 | 573 | 160 |
| each machine's first host: half | 47 | 526 | 160 |
| hosts apply it: half | 80 | 564 | 160 |
| hosts apply it: 90% | 115 | 604 | 160 |
| hosts apply it: the last | 1,550 | 8,838 | 160 |
| machines finish: half | 142 | 631 | 160 |
| machines finish: 90% | 350 | 1,039 | 160 |
| machines finish: the last | 1,550 | 8,838 | 160 |
| probes between VMs: half | 112 | 741 | 160 |
| probes between VMs: the last | 491 | never | 160 |
| **in effect** | 1,806 | never | 160 |
| the limit | 86 | 3,118 | 160 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.2 | 0.2 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 23 | 1.4 |
| the store: disk and round trips | 24 | 1.4 |
| sending to 90% of the hosts | 73 | 4.3 |
| the long tail | 1,571 | 92.7 |

What came last: the last host in 133, a probe between VMs in 22, a cold probe in 5.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 5.4* | 40 |
| the API server has it | 3.2 | 9.2* | 40 |
| it is parsed | 3.3 | 9.4* | 40 |
| its transaction leaves | 7.6 | 42* | 40 |
| the store answers | 28 | 72* | 40 |
| the caller has its answer | 31 | 78* | 40 |
| relays have it: half | 32 | 76* | 40 |
| relays have it: the last | 51 | 89* | 40 |
| relays have sent it: half | 36 | 84* | 40 |
| relays have sent it: the last | 139 | 1,040* | 40 |
| gateways apply it: half | 46 | 99* | 40 |
| gateways apply it: the last | 96 | 186* | 40 |
| each machine's first host: half | 37 | 85* | 40 |
| hosts apply it: half | 68 | 120* | 40 |
| hosts apply it: 90% | 106 | 165* | 40 |
| hosts apply it: the last | 860 | 5,554* | 40 |
| machines finish: half | 114 | 178* | 40 |
| machines finish: 90% | 161 | 415* | 40 |
| machines finish: the last | 860 | 5,554* | 40 |
| probes between VMs: half | 82 | 507* | 40 |
| probes between VMs: the last | 372 | never* | 40 |
| **in effect** | 1,359 | never* | 40 |
| the limit | 86 | 2,892* | 40 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.2 | 0.3 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 6.0 | 0.5 |
| the store: disk and round trips | 20 | 1.8 |
| sending to 90% of the hosts | 56 | 4.9 |
| the long tail | 1,060 | 92.5 |

What came last: the last host in 21, a probe between VMs in 17, a cold probe in 2.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 58 | 1,827 | 74,713 |
| a write: outside the server | 7.5 | 1,428 | 74,713 |
| a write: receive | 0.0 | 0.2 | 74,713 |
| a write: queue | 24 | 544 | 74,713 |
| a write: store | 26 | 93 | 74,713 |
| a write: answer | 0.9 | 9.7 | 74,713 |
| a read | 24 | 93 | 2,583 |
| a read: outside the server | 5.4 | 22 | 2,583 |
| a read: receive | 0.0 | 0.2 | 2,583 |
| a read: store | 18 | 85 | 2,583 |
| a read: answer | 0.1 | 0.3 | 2,583 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.0 | 190 | 2,885 |
| the pause before the slowest probe | 0.0 | 4,580 | 2,885 |
| the pause before the read that shows ACTIVE | 0.0 | 369 | 2,583 |
| that, and the read before it | 21 | 394 | 2,583 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 30 with control | 14.1 | 6.1 | 1.7 | 29.8 | 3.1 | 1.1 | 44.0 |
| 16 with gateways | 4.9 | 7.1 | 0.2 | 21.9 | 3.2 | 0.0 | 62.7 |
| 64 with hosts | 36.6 | 15.1 | 2.4 | 23.6 | 1.5 | 0.0 | 20.8 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 5.51 | 20.8 | 198 | 41.7 |
| gateway | 15.5 | 59.2 | 3,853 | 67.7 |
| host | 264 | 29.2 | 161 | 1,616 |
| relay | 14.1 | 35.5 | 289 | 125 |
| store | 4.44 | 24.4 | 152 | 36.1 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe by a gateway: a slower machine: bare packets were slow too | 28 | 85 (24), 105 (4) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 2,747 | 2,361 | 1,969 | 28 | 364 | 208 | 5,067; 34,679 | 73 (645), 56 (422), 99 (99), 51 (42), 48 more |
| applied_late | 580,538 | 19,103 | 12,759 | 1,095 | 5,249 | 3,014 | 5,067; 33,559 | 56 (4370), 73 (4302), 108 (785), 81 (241), 48 more |
| wrongly_dropped | 316,517 | 206,747 | 180,926 | 25,791 | 30 | 16 | 22,532; 34,679 | 71 (16561), 36 (11498), 41 (10287), 46 (10142), 52 more |

- `broken_connections` while bare packets passed, from 11.470 to 14.562 s: host-2414 on machine 31, host-308 on machine 73
- `broken_connections` while bare packets passed, from 11.690 to 14.740 s: host-2414 on machine 31, host-4380 on machine 73
- `broken_connections` while bare packets passed, from 25.947 to 28.998 s: host-4192 on machine 33, host-208 on machine 99
- `broken_connections` while bare packets passed, from 23.858 to 30.109 s: host-7663 on machine 33, host-9747 on machine 82
- `broken_connections` while bare packets passed, from 29.250 to 32.427 s: host-4192 on machine 33, host-11734 on machine 72
- `applied_late` while bare packets passed, from 22.225 to 26.225 s: host-2976 on machine 32, host-1877 on machine 56
- `applied_late` while bare packets passed, from 28.263 to 32.263 s: host-875 on machine 33, host-8682 on machine 72
- `applied_late` while bare packets passed, from 21.442 to 25.442 s: host-8379 on machine 34, host-1753 on machine 56
- `applied_late` while bare packets passed, from 28.134 to 32.134 s: host-4603 on machine 36, host-9509 on machine 82
- `applied_late` while bare packets passed, from 21.972 to 25.972 s: host-11225 on machine 37, host-554 on machine 56
- `wrongly_dropped` while bare packets passed, from 22.863 to 32.864 s: host-11693 on machine 72, host-9133 on machine 77
- `wrongly_dropped` while bare packets passed, from 21.270 to 31.272 s: host-8887 on machine 82, host-7315 on machine 109
- `wrongly_dropped` while bare packets passed, from 21.364 to 31.364 s: host-3763 on machine 82, host-3740 on machine 72
- `wrongly_dropped` while bare packets passed, from 20.643 to 31.515 s: host-3763 on machine 82, host-5718 on machine 42
- `wrongly_dropped` while bare packets passed, from 21.164 to 31.557 s: host-8974 on machine 82, host-9208 on machine 51

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 60: 1 gateways | 80; 30,333; 33,559 | 1694 | 0; 500 | 7 of 9 | 6.0 | 0.56; 1.29 | 3.0 | 1.00 | 0.0 | 100% |
| 80: 1 gateways | 70; 29,066; 32,869 | 1480 | 0; 783 | 7 of 9 | 7.1 | 0.01; 0.04 | 3.2 | 1.00 | 0.0 | 100% |
| 75: 1 gateways | 87; 28,968; 30,815 | 1652 | 0; 650 | 7 of 9 | 3.0 | 0.03; 0.07 | 2.8 | 1.00 | 0.0 | 100% |
| 95: 1 gateways | 30; 27,679; 32,557 | 1389 | 0; 470 | 6 of 9 | 9.4 | 0.01; 0.07 | 3.0 | 1.00 | 0.0 | 100% |
| 66: 195 hosts | 26; 27,561; 33,084 | 826 | 104; 0 | 9 of 9 | 1.6 | 0.14; 0.42 | 6.6 | 1.00 | 4.2 | 35.9564% |
| 90: 1 gateways | 36; 27,467; 31,219 | 1409 | 0; 428 | 6 of 9 | 8.1 | 0.11; 0.21 | 2.9 | 1.00 | 0.0 | 100% |
| 65: 1 gateways | 70; 26,968; 29,621 | 1807 | 0; 588 | 7 of 9 | 3.0 | 0.00; 0.02 | 2.3 | 1.00 | 0.0 | 100% |
| 55: 1 gateways | 41; 26,240; 32,353 | 1410 | 0; 424 | 7 of 9 | 6.5 | 0.97; 2.12 | 2.9 | 1.00 | 0.0 | 100% |
| 85: 1 gateways | 21; 26,173; 29,465 | 1472 | 0; 403 | 6 of 9 | 2.7 | 0.00; 0.01 | 2.9 | 1.00 | 0.0 | 100% |
| 70: 1 gateways | 47; 25,984; 30,728 | 1537 | 0; 471 | 6 of 9 | 2.5 | 0.00; 0.01 | 2.3 | 1.00 | 0.0 | 100% |
| 105: 1 gateways | 37; 24,657; 30,655 | 1232 | 18; 743 | 7 of 9 | 1.8 | 0.00; 0.02 | 2.8 | 1.00 | 0.0 | 100% |
| 40: 1 gateways | 27; 24,381; 31,249 | 1134 | 0; 805 | 6 of 9 | 2.3 | 0.01; 0.04 | 2.9 | 1.00 | 0.0 | 100% |

Only the twelve worst machines are kept here.
