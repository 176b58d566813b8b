# Where the time goes: corvale-zones (scale 1, seed 1, traffic.connections_per_s=50000)

4,000 hosts, 18 gateways, 90,000 VMs, 6,000 networks, 141 machines; started and loaded in 20.1 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 2 ms: 859,066 packets a second crossed between machines in 654,379 bundles. A packet waited 0.371 ms on average, and 84 bundles were lost.

FAILED: 2415 wrongly_dropped, first try 98.9942% is below 99%, tenant 2487's first try 94.4274% is below 95%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 6,971 | 60; 812 | 57; 799 | 13; 41 | 4.6; 20.0 | 1,789 from 51 s | 52; 499 | 49; 1,026 | 62; 766 |
| boot | 2,989 | 68; 802 | 64; 799 | 14; 33 | 5.1; 24.6 | 1,894 from 50 s | 55; 429 | 56; 1,422 | 68; 802 |
| move | 999 | 48; 957 | 47; 957 | 7.5; 28 | 6.3; 33.6 | 3,030 from 48 s | 55; 686 | 58; 894* | 48; 957 |
| rule | 1,994 | 61; 797 | 60; 783 | 12; 37 | 5.0; 21.7 | 1,267 from 50 s | 80; 837 | 39; 226 | 58; 584 |
| route | 7 | 55; 104* | 55; 104* | 12; 15* | 4.7; 7.1 | 104 from 59 s | 55; 61* | - | 55; 104* |
| floating_ip | 502 | 38; 402 | 35; 384 | 19; 63 | 2.0; 6.3 | 1,050 from 32 s | 33; 373 | 62; 282* | 59; 421 |
| group | 480 | 55; 669 | 55; 669 | 12; 35 | 4.6; 19.2 | 1,050 from 43 s | 80; 654* | 32; 187* | 53; 392 |
| edit on most hosts | 633 | 80; 838 | 79; 838 | 14; 37 | 5.8; 22.9 | 1,380 from 43 s | 79; 826 | - | 77; 623 |
| edit on fewer hosts | 1,848 | 55; 699 | 53; 699 | 12; 37 | 4.7; 19.2 | 1,050 from 50 s | - | 39; 224 | 53; 513 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.84 ms, and 2.45 within the control plane),
a sync of the store's disk (0.202 ms), a packet on a relay's link (6.36 µs) and a host's wake-up (28.7 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 312 | 2,989 |
| the API server has it | 2.1 | 323 | 2,989 |
| it is parsed | 2.1 | 323 | 2,989 |
| its transaction leaves | 6.2 | 429 | 2,989 |
| the store answers | 35 | 641 | 2,989 |
| the caller has its answer | 37 | 643 | 2,989 |
| relays have it: half | 36 | 603 | 2,989 |
| relays have it: the last | 139 | 10,758 | 2,989 |
| relays have sent it: half | 38 | 638 | 2,989 |
| relays have sent it: the last | 145 | 10,793 | 2,989 |
| its own host applies it | 41 | 620 | 2,989 |
| gateways apply it: half | 39 | 601 | 2,989 |
| gateways apply it: the last | 48 | 789 | 2,989 |
| probes between VMs: half | 51 | 664 | 2,982 |
| probes between VMs: the last | 59 | 677 | 2,982 |
| probes by a gateway: half | 60 | 676 | 2,989 |
| probes by a gateway: the last | 60 | 676 | 2,989 |
| the read that shows ACTIVE leaves | 44 | 643 | 2,989 |
| ACTIVE is read | 64 | 802 | 2,989 |
| **in effect** | 68 | 802 | 2,989 |
| the limit | 14 | 33 | 2,989 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 5.6 | 7.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 6.8 | 8.6 |
| the store: disk and round trips | 32 | 40.2 |
| sending to its host | 6.9 | 8.6 |
| probes | 21 | 26.1 |
| waiting for ACTIVE | 7.4 | 9.3 |

What came last: ACTIVE in 1704, a probe by a gateway in 733, a probe between VMs in 552.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 46 | 903 | 999 |
| probes between VMs: half | 8.3 | 40 | 996 |
| probes between VMs: the last | 12 | 75 | 996 |
| probes by a gateway: half | 13 | 69 | 999 |
| probes by a gateway: the last | 13 | 69 | 999 |
| **in effect** | 48 | 957 | 999 |
| the limit | 7.5 | 28 | 999 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 10.0 | 16.2 |
| the other probes | 8.3 | 13.4 |
| waiting for an API call | 43 | 70.4 |

What came last: an API call in 766, a probe by a gateway in 130, a probe between VMs in 103.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 206 | 502 |
| the API server has it | 1.8 | 208 | 502 |
| it is parsed | 1.9 | 208 | 502 |
| its transaction leaves | 5.6 | 272 | 502 |
| the store answers | 31 | 380 | 502 |
| the caller has its answer | 34 | 382 | 502 |
| relays have it: half | 33 | 364 | 502 |
| relays have it: the last | 207 | 10,378 | 502 |
| relays have sent it: half | 34 | 376 | 502 |
| relays have sent it: the last | 214 | 10,411 | 502 |
| gateways apply it: half | 36 | 367 | 502 |
| gateways apply it: the last | 46 | 407 | 502 |
| probes by a gateway: half | 28 | 388 | 502 |
| probes by a gateway: the last | 38 | 402 | 502 |
| **in effect** | 38 | 402 | 502 |
| the limit | 19 | 63 | 502 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.3 | 7.5 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 6.5 | 11.5 |
| the store: disk and round trips | 29 | 52.0 |
| sending to gateways | 7.7 | 13.5 |
| probes | 8.7 | 15.4 |

What came last: a probe by a gateway in 502.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.9 | 633 |
| the API server has it | 1.7 | 5.5 | 633 |
| it is parsed | 1.7 | 5.6 | 633 |
| its transaction leaves | 2.7 | 457 | 633 |
| the store answers | 37 | 733 | 633 |
| the caller has its answer | 38 | 735 | 633 |
| relays have it: half | 37 | 651 | 633 |
| relays have it: the last | 52 | 11,457 | 633 |
| relays have sent it: half | 43 | 762 | 633 |
| relays have sent it: the last | 59 | 11,495 | 633 |
| gateways apply it: half | 42 | 657 | 633 |
| gateways apply it: the last | 51 | 906 | 633 |
| each machine's first host: half | 40 | 652 | 633 |
| hosts apply it: half | 48 | 667 | 633 |
| hosts apply it: 90% | 62 | 707 | 633 |
| hosts apply it: the last | 79 | 838 | 633 |
| machines finish: half | 63 | 708 | 633 |
| machines finish: 90% | 67 | 742 | 633 |
| machines finish: the last | 79 | 838 | 633 |
| probes between VMs: half | 52 | 699 | 633 |
| probes between VMs: the last | 67 | 718 | 633 |
| **in effect** | 80 | 838 | 633 |
| the limit | 14 | 37 | 633 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 2.2 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 8.5 | 9.6 |
| the store: disk and round trips | 36 | 40.4 |
| sending to 90% of the hosts | 23 | 25.4 |
| the long tail | 20 | 22.3 |

What came last: the last host in 537, a probe between VMs in 96.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 1,848 |
| the API server has it | 1.7 | 5.5 | 1,847 |
| it is parsed | 1.8 | 5.6 | 1,847 |
| its transaction leaves | 2.4 | 341 | 1,847 |
| the store answers | 31 | 642 | 1,847 |
| the caller has its answer | 33 | 644 | 1,848 |
| relays have it: half | 32 | 465 | 1,848 |
| relays have it: the last | 59 | 11,704 | 1,848 |
| relays have sent it: half | 33 | 719 | 1,848 |
| relays have sent it: the last | 63 | 11,744 | 1,848 |
| gateways apply it: half | 37 | 477 | 1,848 |
| gateways apply it: the last | 44 | 820 | 1,848 |
| each machine's first host: half | 34 | 471 | 1,848 |
| hosts apply it: half | 37 | 476 | 1,848 |
| hosts apply it: 90% | 45 | 508 | 1,848 |
| hosts apply it: the last | 52 | 699 | 1,848 |
| machines finish: half | 41 | 504 | 1,848 |
| machines finish: 90% | 47 | 514 | 1,848 |
| machines finish: the last | 52 | 699 | 1,848 |
| probes between VMs: half | 40 | 489 | 1,848 |
| probes between VMs: the last | 52 | 520 | 1,848 |
| **in effect** | 55 | 699 | 1,848 |
| the limit | 12 | 37 | 1,848 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 3.2 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.9 | 3.3 |
| the store: disk and round trips | 33 | 57.1 |
| sending to 90% of the hosts | 11 | 18.0 |
| the long tail | 11 | 18.3 |

What came last: a probe between VMs in 1112, the last host in 736.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 34 | 466 | 22,556 |
| a write: outside the server | 2.9 | 10 | 22,556 |
| a write: receive | 0.1 | 0.2 | 22,556 |
| a write: queue | 1.6 | 205 | 22,556 |
| a write: store | 26 | 308 | 22,556 |
| a write: answer | 0.1 | 1.9 | 22,556 |
| a read | 16 | 223 | 2,990 |
| a read: outside the server | 2.8 | 9.1 | 2,990 |
| a read: receive | 0.0 | 0.1 | 2,990 |
| a read: store | 13 | 218 | 2,990 |
| a read: answer | 0.1 | 0.2 | 2,990 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.7 | 29 | 6,971 |
| the pause before the slowest probe | 3.9 | 30 | 6,971 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 2,990 |
| that, and the read before it | 4.7 | 42 | 2,990 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 18 with control | 4.4 | 2.7 | 4.1 | 9.4 | 4.4 | 0.2 | 75.0 |
| 18 with gateways | 1.5 | 1.5 | 4.1 | 13.0 | 5.1 | 0.0 | 74.8 |
| 105 with hosts | 2.9 | 2.2 | 5.7 | 9.0 | 6.4 | 0.0 | 73.8 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.91 | 30.3 | 150 | 21.1 |
| gateway | 4.09 | 51.0 | 142 | 13 |
| host | 41.9 | 44.4 | 66.8 | 35 |
| relay | 3.25 | 43.4 | 241 | 30.4 |
| store | 2.39 | 36.1 | 132 | 82.5 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by ACTIVE: a fault of an agent | 31 | |
| move, ended by an API call: a fault of an agent | 9 | |
| rule, ended by the last host: a fault of an agent | 7 | |
| move, ended by a probe by a gateway: waiting for others, on sound machines | 6 | |
| rule, ended by a probe between VMs: a fault in the control plane | 4 | |
| boot, ended by a probe by a gateway: a fault of an agent | 3 | |
| boot, ended by ACTIVE: more work: its cores were full | 2 | 2 (2) |
| group, ended by the last host: a fault of an agent | 2 | |
| boot, ended by a probe between VMs: a fault of an agent | 1 | |
| floating_ip, ended by a probe by a gateway: a fault of an agent | 1 | |
| rule, ended by a probe between VMs: a fault of an agent | 1 | |
| rule, ended by a probe between VMs: waiting for the write, on sound machines | 1 | |
| rule, ended by the last host: a fault in the control plane | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| wrongly_dropped | 2,415 | 2,415 | 0 | 0 | 2,415 | 0 | 0.0; 0.0 | |

- `wrongly_dropped` while bare packets passed, from 57.248 to 67.248 s: host-3478 on machine 19, a gateway, an outside server on machine 63
- `wrongly_dropped` while bare packets passed, from 57.270 to 67.270 s: host-1141 on machine 19, a gateway, an outside server on machine 71
- `wrongly_dropped` while bare packets passed, from 57.271 to 67.272 s: host-3127 on machine 19, a gateway, an outside server on machine 43
- `wrongly_dropped` while bare packets passed, from 57.279 to 67.279 s: host-3265 on machine 19, a gateway, an outside server on machine 27
- `wrongly_dropped` while bare packets passed, from 57.281 to 67.282 s: host-682 on machine 19, a gateway, an outside server on machine 43

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 83: 43 hosts | 2.5; 50; 106 | 0 | 0; 0 | 0 of 12 | 1.1 | 1.47; 5.26 | 1.7 | 1.00 | 11 | 99.8285% | 5,644; 4,178; 0.637 |
| 2: store-1 | 6.7; 48; 121 | 0 | 0; 0 | 0 of 12 | 1.7 | 2.46; 3.93 | 1.5 | 1.00 | 0.0 | 100% | 3,575; 2,505; 0.568 |
| 37: 33 hosts | 2.4; 45; 106 | 0 | 0; 0 | 0 of 12 | 1.9 | 0.69; 5.29 | 1.1 | 1.00 | 5.4 | 95.0823% | 3,351; 1,972; 1.71 |
| 31: 11 hosts | 3.1; 32; 77 | 0 | 0; 0 | 0 of 12 | 2.2 | 1.22; 4.68 | 0.9 | 1.00 | 8.2 | 97.4093% | 2,535; 1,494; 1.19 |
| 87: 40 hosts | 2.4; 28; 87 | 0 | 0; 0 | 0 of 12 | 1.7 | 0.88; 5.21 | 1.3 | 1.00 | 6.5 | 99.8099% | 4,625; 3,568; 0.319 |
| 120: 1 gateways | 4.3; 27; 45 | 0 | 0; 0 | 0 of 12 | 2.0 | 1.90; 3.95 | 1.8 | 1.00 | 0.0 | 100% | 10,328; 6,833; 1.07 |
| 103: 41 hosts | 3.6; 27; 92 | 0 | 0; 0 | 0 of 12 | 1.1 | 1.62; 4.26 | 1.6 | 1.00 | 6.8 | 95.3863% | 3,860; 2,475; 1.36 |
| 100: 41 hosts | 3.6; 26; 80 | 0 | 0; 0 | 0 of 12 | 1.6 | 0.69; 2.92 | 2.3 | 1.00 | 3.6 | 95.8247% | 3,712; 2,436; 1.59 |
| 43: 37 hosts | 2.9; 23; 76 | 0 | 0; 0 | 0 of 12 | 1.1 | 1.39; 4.65 | 1.7 | 1.00 | 4.9 | 97.5688% | 5,916; 4,001; 0.73 |
| 47: 32 hosts | 2.5; 22; 54 | 0 | 0; 0 | 0 of 12 | 1.1 | 0.79; 4.62 | 1.5 | 1.00 | 4.4 | 99.7533% | 7,383; 4,872; 0.427 |
| 108: 39 hosts | 2.8; 21; 66 | 0 | 0; 0 | 0 of 12 | 1.3 | 1.62; 4.26 | 1.6 | 1.00 | 5.1 | 99.5549% | 4,638; 3,521; 0.372 |
| 48: 38 hosts | 3.1; 19; 39 | 0 | 0; 0 | 0 of 12 | 1.2 | 1.60; 4.71 | 1.5 | 1.00 | 5.2 | 99.6324% | 4,754; 3,627; 0.338 |

Only the twelve worst machines are kept here.
