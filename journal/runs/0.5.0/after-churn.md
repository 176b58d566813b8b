# Where the time goes: corvale-churn (scale 1, seed 1104, seed=1104, traffic.connections_per_s=25000, duration_s=42)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 100 machines; started and loaded in 29.1 s, measured for 42 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 1% or more of the boot changes were refused or never took effect, 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the group changes were refused or never took effect, 1% or more of the route changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 5,632 | 324; never | 307; never | 56; 85 | 5.8; - | never from 16 s | 2,975; never | 118; 183* | 324; never |
| boot | 5,032 | 583; never | 565; never | 56; 85 | 10.4; - | never from 16 s | 3,156; never | 118; 183* | 583; never |
| move | 152 | 76; 693 | 76; 693 | 59; 59 | 1.3; 11.7 | 2,090 from 28 s | 142; 2,090* | 60; 60* | 76; 693 |
| rule | 199 | 207; never | 207; never | 57; 91 | 3.6; - | never from 16 s | 239; never | - | 207; never |
| route | 20 | 209; never* | 209; never* | 59; 88* | 3.5; - | never from 23 s | 254; never* | - | 209; never* |
| floating_ip | 28 | 87; never* | 83; never* | 55; 70* | 1.6; - | never from 16 s | 149; never* | - | 87; never* |
| group | 201 | 204; never | 204; never | 58; 90 | 3.5; - | never from 16 s | 248; never | - | 204; never |
| edit on most hosts | 264 | 217; 6,433 | 217; 6,005 | 58; 91 | 3.7; 70.9 | 7,669 from 28 s | 239; 7,378 | - | 217; 6,433 |
| edit on fewer hosts | 156 | 165; never | 165; never | 56; 81 | 3.0; - | never from 16 s | never; never* | - | 165; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.7 ms, and 19.7 within the control plane),
a sync of the store's disk (0.184 ms), a packet on a relay's link (7.79 µs) and a host's wake-up (30.1 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.8 | 4,819 | 4,211 |
| the API server has it | 88 | 6,638 | 3,685 |
| it is parsed | 88 | 6,638 | 3,685 |
| its transaction leaves | 200 | 6,949 | 3,685 |
| the store answers | 239 | 6,989 | 3,685 |
| the caller has its answer | 323 | 9,076 | 3,685 |
| relays have it: half | 264 | 8,925 | 3,685 |
| relays have it: the last | 277 | 8,932 | 3,685 |
| relays have sent it: half | 280 | 8,930 | 3,685 |
| relays have sent it: the last | 317 | 8,978 | 3,685 |
| its own host applies it | 305 | 8,925 | 3,682 |
| gateways apply it: half | 273 | 8,939 | 3,685 |
| gateways apply it: the last | 291 | 8,955 | 3,685 |
| probes between VMs: half | 356 | 9,802 | 3,683 |
| probes between VMs: the last | 370 | 10,721 | 3,683 |
| probes by a gateway: half | 369 | 10,056 | 3,683 |
| probes by a gateway: the last | 369 | 10,056 | 3,683 |
| the read that shows ACTIVE leaves | 356 | 9,549 | 3,685 |
| ACTIVE is read | 453 | 9,848 | 3,685 |
| **in effect** | 583 | never | 5,032 |
| the limit | 56 | 85 | 5,032 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 321 | 40.7 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 87 | 11.0 |
| the store: disk and round trips | 31 | 3.9 |
| sending to its host | 189 | 24.0 |
| probes | 130 | 16.5 |
| waiting for ACTIVE | 31 | 3.9 |

What came last: ACTIVE in 2376, a refusal in 1347, a probe between VMs in 690, a probe by a gateway in 619.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 75 | 530 | 152 |
| probes between VMs: half | 7.2 | 40 | 152 |
| probes between VMs: the last | 13 | 128 | 152 |
| probes by a gateway: half | 11 | 73 | 152 |
| probes by a gateway: the last | 12 | 73 | 152 |
| **in effect** | 76 | 693 | 152 |
| the limit | 59 | 59 | 152 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 9.8 | 11.5 |
| the other probes | 11 | 12.8 |
| waiting for an API call | 64 | 75.6 |

What came last: an API call in 146, a probe between VMs in 6.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.4* | 28 |
| the API server has it | 3.4 | 1,807* | 26 |
| it is parsed | 3.5 | 1,807* | 26 |
| its transaction leaves | 12 | 2,158* | 26 |
| the store answers | 48 | 2,267* | 26 |
| the caller has its answer | 58 | 4,163* | 26 |
| relays have it: half | 53 | 3,998* | 26 |
| relays have it: the last | 65 | 4,011* | 26 |
| relays have sent it: half | 59 | 4,043* | 26 |
| relays have sent it: the last | 89 | 4,062* | 26 |
| gateways apply it: half | 57 | 4,013* | 26 |
| gateways apply it: the last | 74 | 4,039* | 26 |
| probes by a gateway: half | 76 | 4,385* | 26 |
| probes by a gateway: the last | 85 | 4,526* | 26 |
| **in effect** | 87 | never* | 28 |
| the limit | 55 | 70* | 28 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 6.5 | 7.0 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 16 | 17.4 |
| the store: disk and round trips | 31 | 33.5 |
| sending to gateways | 24 | 26.1 |
| probes | 15 | 15.9 |

What came last: a probe by a gateway in 26, a refusal in 2.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 9.0 | 264 |
| the API server has it | 4.7 | 2,508 | 264 |
| it is parsed | 4.7 | 2,508 | 264 |
| its transaction leaves | 28 | 3,291 | 264 |
| the store answers | 56 | 3,343 | 264 |
| the caller has its answer | 64 | 6,063 | 264 |
| relays have it: half | 61 | 5,826 | 264 |
| relays have it: the last | 73 | 5,830 | 264 |
| relays have sent it: half | 69 | 5,856 | 264 |
| relays have sent it: the last | 96 | 5,885 | 264 |
| gateways apply it: half | 69 | 5,834 | 264 |
| gateways apply it: the last | 85 | 5,878 | 264 |
| each machine's first host: half | 63 | 5,830 | 264 |
| hosts apply it: half | 81 | 5,851 | 264 |
| hosts apply it: 90% | 100 | 5,876 | 264 |
| hosts apply it: the last | 217 | 6,005 | 264 |
| machines finish: half | 108 | 5,893 | 264 |
| machines finish: 90% | 128 | 5,925 | 264 |
| machines finish: the last | 217 | 6,005 | 264 |
| probes between VMs: half | 77 | 6,071 | 264 |
| probes between VMs: the last | 94 | 6,433 | 264 |
| **in effect** | 217 | 6,433 | 264 |
| the limit | 58 | 91 | 264 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 6.9 | 3.3 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 26 | 12.3 |
| the store: disk and round trips | 27 | 12.9 |
| sending to 90% of the hosts | 44 | 20.9 |
| the long tail | 107 | 50.5 |

What came last: the last host in 240, a probe between VMs in 24.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.5 | 6.6 | 156 |
| the API server has it | 4.0 | 139* | 63 |
| it is parsed | 4.0 | 139* | 63 |
| its transaction leaves | 9.3 | 147* | 63 |
| the store answers | 32 | 164* | 63 |
| the caller has its answer | 36 | 453* | 63 |
| relays have it: half | 39 | 304* | 63 |
| relays have it: the last | 52 | 309* | 63 |
| relays have sent it: half | 45 | 324* | 63 |
| relays have sent it: the last | 71 | 345* | 63 |
| gateways apply it: half | 46 | 313* | 63 |
| gateways apply it: the last | 70 | 353* | 63 |
| each machine's first host: half | 46 | 309* | 63 |
| hosts apply it: half | 55 | 323* | 63 |
| hosts apply it: 90% | 73 | 361* | 63 |
| hosts apply it: the last | 146 | 499* | 63 |
| machines finish: half | 72 | 362* | 63 |
| machines finish: 90% | 88 | 383* | 63 |
| machines finish: the last | 146 | 499* | 63 |
| probes between VMs: half | 57 | 336* | 63 |
| probes between VMs: the last | 72 | 373* | 63 |
| **in effect** | 165 | never | 156 |
| the limit | 56 | 81 | 156 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 5.9 | 4.1 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 6.1 | 4.2 |
| the store: disk and round trips | 24 | 16.6 |
| sending to 90% of the hosts | 41 | 28.2 |
| the long tail | 68 | 46.9 |

What came last: a refusal in 93, the last host in 59, a probe between VMs in 4.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 82 | 5,267 | 99,501 |
| a write: outside the server | 11 | 4,753 | 99,501 |
| a write: receive | 0.0 | 0.6 | 99,501 |
| a write: queue | 27 | 726 | 99,501 |
| a write: store | 28 | 118 | 99,501 |
| a write: answer | 2.8 | 227 | 99,501 |
| a read | 35 | 390 | 3,694 |
| a read: outside the server | 9.0 | 202 | 3,694 |
| a read: receive | 0.0 | 0.5 | 3,694 |
| a read: store | 25 | 208 | 3,694 |
| a read: answer | 0.1 | 0.9 | 3,694 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 6.0 | 940 | 5,632 |
| the pause before the slowest probe | 4.7 | 2,990 | 4,190 |
| the pause before the read that shows ACTIVE | 0.0 | 495 | 3,694 |
| that, and the read before it | 15 | 594 | 3,694 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 16.9 | 7.5 | 2.2 | 26.2 | 5.2 | 0.6 | 41.5 |
| 16 with gateways | 1.9 | 1.6 | 0.2 | 11.8 | 5.5 | 0.0 | 79.0 |
| 70 with hosts | 11.2 | 5.2 | 2.5 | 12.1 | 8.2 | 0.0 | 60.7 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 3.64 | 23.9 | 160 | 163 |
| gateway | 4.56 | 45.9 | 141 | 7.18 |
| host | 91.3 | 31.5 | 147 | 75.3 |
| relay | 5.92 | 36.9 | 773 | 131 |
| store | 3.96 | 28.3 | 115 | 75.6 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: waiting for the write, on sound machines | 56 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 79: 59 hosts | 2.9; 81; 148 | 0 | 0; 1 | 1 of 9 | 1.7 | 1.98; 4.94 | 2.2 | 1.00 | 17 | 99.9026% |
| 7: relay-1 | 13; 53; 95 | 0 | 0; 0 | 0 of 9 | 0.8 | 0.41; 1.09 | 1.9 | 1.00 | 0.0 | 100% |
| 8: relay-2 | 15; 43; 81 | 0 | 0; 0 | 0 of 9 | 1.1 | 0.28; 0.87 | 2.1 | 1.00 | 0.0 | 100% |
| 9: relay-3 | 15; 43; 159 | 0 | 1; 1 | 2 of 9 | 1.5 | 0.27; 1.00 | 2.2 | 1.00 | 0.0 | 100% |
| 99: 60 hosts | 4.2; 40; 72 | 0 | 0; 1 | 1 of 9 | 1.0 | 2.62; 4.52 | 2.4 | 1.00 | 7.7 | 99.9907% |
| 12: relay-6 | 15; 37; 57 | 0 | 1; 0 | 1 of 9 | 0.7 | 0.29; 1.02 | 2.1 | 1.00 | 0.0 | 100% |
| 6: relay-0 | 16; 37; 66 | 0 | 0; 0 | 0 of 9 | 2.2 | 0.12; 0.47 | 2.2 | 1.00 | 0.0 | 100% |
| 10: relay-4 | 14; 34; 50 | 0 | 1; 0 | 1 of 9 | 0.7 | 0.05; 0.19 | 2.1 | 1.00 | 0.0 | 100% |
| 11: relay-5 | 13; 34; 72 | 0 | 0; 0 | 0 of 9 | 1.8 | 0.05; 0.26 | 2.1 | 1.00 | 0.0 | 100% |
| 13: relay-7 | 13; 32; 99 | 0 | 0; 0 | 0 of 9 | 1.2 | 0.10; 0.41 | 2.2 | 1.00 | 0.0 | 100% |
