# Where the time goes: corvale (scale 1, seed 4413, seed=4413)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 145 machines; started and loaded in 17.2 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,099,285 packets a second crossed between machines in 932,270 bundles. A packet waited 4.73 ms on average, and 0 bundles were lost.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,198 | 55; 233 | 45; 216 | 24; 95 | 2.3; 2.4 | 271 from 32 s | 68; 268 | 44; 134 | 55; 233 |
| boot | 936 | 71; 271 | 63; 268 | 30; 114 | 2.3; 2.4 | 306 from 26 s | 73; 286 | 58; 114* | 71; 271 |
| move | 2,956 | 46; 185 | 37; 158 | 21; 82 | 2.2; 2.3 | 253 from 10 s | 47; 202 | 43; 160 | 46; 185 |
| rule | 178 | 72; 180 | 71; 180 | 28; 76 | 2.6; 2.4 | 248 from 7 s | 97; 248* | 28; 49* | 72; 180 |
| route | 58 | 89; 259* | 89; 259* | 31; 63* | 2.9; 4.1 | 259 from 33 s | 90; 259* | - | 89; 259* |
| floating_ip | 39 | 59; 266* | 57; 266* | 43; 118* | 1.4; 2.3 | 266 from 24 s | 70; 70* | 57; 59* | 59; 266* |
| group | 31 | 57; 201* | 57; 193* | 29; 62* | 2.0; 3.2 | 201 from 2 s | 76; 76* | 36; 38* | 57; 201* |
| edit on most hosts | 143 | 90; 248 | 90; 248 | 32; 59 | 2.8; 4.2 | 259 from 33 s | 94; 248 | - | 90; 248 |
| edit on fewer hosts | 124 | 49; 180 | 47; 180 | 23; 76 | 2.1; 2.4 | 201 from 2 s | - | 33; 49* | 49; 180 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 9.66 ms, and 2.22 within the control plane),
a sync of the store's disk (0.124 ms), a packet on a relay's link (4.69 µs) and a host's wake-up (22.4 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7 | 936 |
| the API server has it | 1.5 | 4.1 | 936 |
| it is parsed | 1.6 | 4.2 | 936 |
| its transaction leaves | 2.1 | 14 | 936 |
| the store answers | 15 | 36 | 936 |
| the caller has its answer | 16 | 37 | 936 |
| relays have it: half | 16 | 36 | 936 |
| relays have it: the last | 18 | 40 | 936 |
| relays have sent it: half | 16 | 36 | 936 |
| relays have sent it: the last | 19 | 43 | 936 |
| its own host applies it | 19 | 53 | 936 |
| gateways apply it: half | 19 | 40 | 936 |
| gateways apply it: the last | 29 | 81 | 936 |
| probes between VMs: half | 41 | 119 | 936 |
| probes between VMs: the last | 59 | 268 | 936 |
| probes by a gateway: half | 64 | 195 | 936 |
| probes by a gateway: the last | 64 | 195 | 936 |
| the read that shows ACTIVE leaves | 27 | 96 | 936 |
| ACTIVE is read | 35 | 102 | 936 |
| **in effect** | 71 | 271 | 936 |
| the limit | 30 | 114 | 936 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.7 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.1 | 1.5 |
| the store: disk and round trips | 12 | 17.2 |
| sending to its host | 4.5 | 6.3 |
| probes | 52 | 72.4 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 594, a probe between VMs in 338, ACTIVE in 4.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 15 | 33 | 2,956 |
| probes between VMs: half | 28 | 134 | 2,956 |
| probes between VMs: the last | 40 | 177 | 2,956 |
| probes by a gateway: half | 41 | 167 | 2,956 |
| probes by a gateway: the last | 41 | 167 | 2,956 |
| **in effect** | 46 | 185 | 2,956 |
| the limit | 21 | 82 | 2,956 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 28 | 59.5 |
| the other probes | 19 | 40.5 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1611, a probe between VMs in 1339, an API call in 6.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.6* | 39 |
| the API server has it | 1.5 | 3.3* | 39 |
| it is parsed | 1.6 | 3.4* | 39 |
| its transaction leaves | 2.0 | 19* | 39 |
| the store answers | 11 | 29* | 39 |
| the caller has its answer | 12 | 30* | 39 |
| relays have it: half | 11 | 29* | 39 |
| relays have it: the last | 13 | 31* | 39 |
| relays have sent it: half | 11 | 29* | 39 |
| relays have sent it: the last | 13 | 31* | 39 |
| gateways apply it: half | 14 | 31* | 39 |
| gateways apply it: the last | 26 | 49* | 39 |
| probes by a gateway: half | 45 | 67* | 39 |
| probes by a gateway: the last | 59 | 266* | 39 |
| **in effect** | 59 | 266* | 39 |
| the limit | 43 | 118* | 39 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.6 | 2.8 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.9 | 1.6 |
| the store: disk and round trips | 9.6 | 16.3 |
| sending to gateways | 14 | 24.5 |
| probes | 32 | 54.7 |

What came last: a probe by a gateway in 39.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 143 |
| the API server has it | 1.8 | 4.6 | 143 |
| it is parsed | 1.9 | 4.7 | 143 |
| its transaction leaves | 2.6 | 13 | 143 |
| the store answers | 13 | 28 | 143 |
| the caller has its answer | 15 | 29 | 143 |
| relays have it: half | 14 | 29 | 143 |
| relays have it: the last | 15 | 37 | 143 |
| relays have sent it: half | 22 | 40 | 143 |
| relays have sent it: the last | 27 | 51 | 143 |
| gateways apply it: half | 23 | 82 | 143 |
| gateways apply it: the last | 35 | 119 | 143 |
| each machine's first host: half | 16 | 34 | 143 |
| hosts apply it: half | 24 | 44 | 143 |
| hosts apply it: 90% | 33 | 57 | 143 |
| hosts apply it: the last | 90 | 174 | 143 |
| machines finish: half | 34 | 69 | 143 |
| machines finish: 90% | 39 | 78 | 143 |
| machines finish: the last | 90 | 174 | 143 |
| probes between VMs: half | 35 | 67 | 143 |
| probes between VMs: the last | 53 | 169 | 143 |
| **in effect** | 90 | 248 | 143 |
| the limit | 32 | 59 | 143 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 2.3 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.7 | 0.8 |
| the store: disk and round trips | 11 | 12.0 |
| sending to 90% of the hosts | 19 | 21.4 |
| the long tail | 57 | 63.4 |

What came last: the last host in 120, a probe between VMs in 23.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7 | 124 |
| the API server has it | 1.7 | 4.7 | 124 |
| it is parsed | 1.7 | 4.8 | 124 |
| its transaction leaves | 2.0 | 6.1 | 124 |
| the store answers | 12 | 28 | 124 |
| the caller has its answer | 13 | 32 | 124 |
| relays have it: half | 11 | 32 | 124 |
| relays have it: the last | 13 | 33 | 124 |
| relays have sent it: half | 12 | 32 | 124 |
| relays have sent it: the last | 14 | 39 | 124 |
| gateways apply it: half | 20 | 84 | 124 |
| gateways apply it: the last | 30 | 112 | 124 |
| each machine's first host: half | 14 | 33 | 124 |
| hosts apply it: half | 14 | 34 | 124 |
| hosts apply it: 90% | 19 | 38 | 124 |
| hosts apply it: the last | 40 | 159 | 124 |
| machines finish: half | 15 | 34 | 124 |
| machines finish: 90% | 20 | 40 | 124 |
| machines finish: the last | 40 | 159 | 124 |
| probes between VMs: half | 26 | 52 | 124 |
| probes between VMs: the last | 39 | 180 | 124 |
| **in effect** | 49 | 180 | 124 |
| the limit | 23 | 76 | 124 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 3.8 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.3 | 0.7 |
| the store: disk and round trips | 9.8 | 19.4 |
| sending to 90% of the hosts | 7.4 | 14.6 |
| the long tail | 31 | 61.3 |

What came last: a probe between VMs in 77, the last host in 47.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 13 | 30 | 11,452 |
| a write: outside the server | 2.5 | 7.5 | 11,452 |
| a write: receive | 0.1 | 0.2 | 11,452 |
| a write: queue | 0.3 | 6.7 | 11,452 |
| a write: store | 9.7 | 25 | 11,452 |
| a write: answer | 0.1 | 0.6 | 11,452 |
| a read | 8.0 | 18 | 936 |
| a read: outside the server | 2.2 | 7.0 | 936 |
| a read: receive | 0.0 | 0.1 | 936 |
| a read: store | 5.5 | 15 | 936 |
| a read: answer | 0.1 | 0.2 | 936 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.9 | 38 | 4,198 |
| the pause before the slowest probe | 8.1 | 40 | 4,198 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 936 |
| that, and the read before it | 7.2 | 15 | 936 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 3.1 | 2.3 | 3.7 | 10.2 | 6.8 | 0.2 | 73.7 |
| 16 with gateways | 2.5 | 3.1 | 6.2 | 14.4 | 9.7 | 0.0 | 64.1 |
| 115 with hosts | 5.6 | 4.9 | 10.1 | 10.6 | 10.3 | 0.0 | 58.5 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.669 | 30.9 | 93.7 | 4.49 |
| gateway | 6.83 | 55.5 | 329 | 24.2 |
| host | 93.7 | 46.7 | 51.5 | 75.7 |
| relay | 1.99 | 41.3 | 141 | 14.5 |
| store | 1.9 | 47.5 | 95 | 28 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 18 | 44 (9), 28 (2), 76 (2), 135 (2), 3 more |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 11 | 64 (8), 19 (2), 44 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 5 | 64 (2), 28 (1), 44 (1), 80 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 63 (3), 135 (1) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 63 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 44 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 1 | 76 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 44: 33 hosts | 19; 123; 219 | 0 | 1; 4 | 4 of 16 | 1.8 | 3.59; 5.73 | 1.7 | 1.00 | 23 | 97.9621% | 12,131; 5,153; 5.99 |
| 76: 37 hosts | 31; 108; 199 | 0 | 1; 4 | 5 of 16 | 2.5 | 3.00; 4.26 | 3.3 | 1.00 | 23 | 99.606% | 14,095; 5,815; 6.64 |
| 64: 37 hosts | 20; 82; 175 | 0 | 0; 0 | 0 of 16 | 1.3 | 3.73; 5.48 | 2.2 | 1.00 | 15 | 99.8722% | 11,610; 5,892; 5.15 |
| 80: 37 hosts | 13; 81; 154 | 0 | 1; 0 | 1 of 16 | 2.1 | 2.70; 5.19 | 2.7 | 1.00 | 14 | 99.8598% | 14,317; 6,435; 5.14 |
| 19: 29 hosts | 12; 72; 157 | 0 | 0; 1 | 1 of 16 | 2.1 | 2.45; 3.77 | 1.9 | 1.00 | 15 | 99.8024% | 8,506; 5,302; 4.25 |
| 45: 35 hosts | 13; 59; 149 | 0 | 0; 0 | 0 of 16 | 1.8 | 2.61; 5.23 | 2.4 | 1.00 | 8.7 | 99.8934% | 15,949; 6,544; 5.1 |
| 41: 31 hosts | 7.5; 54; 113 | 0 | 0; 0 | 0 of 16 | 1.3 | 1.94; 5.19 | 2.1 | 1.00 | 9.5 | 99.9434% | 16,388; 6,421; 5.16 |
| 135: 38 hosts | 6.7; 52; 93 | 0 | 0; 0 | 0 of 16 | 1.6 | 1.52; 5.11 | 2.8 | 1.00 | 6.7 | 99.8983% | 14,821; 7,036; 4.73 |
| 28: 29 hosts | 4.3; 52; 133 | 0 | 0; 0 | 0 of 16 | 1.3 | 0.88; 3.94 | 2.0 | 1.00 | 6.1 | 99.9421% | 8,370; 5,632; 4.01 |
| 104: 1 gateways | 11; 51; 106 | 0 | 0; 0 | 0 of 16 | 2.8 | 3.33; 4.19 | 1.5 | 1.00 | 0.0 | 100% | 1,440; 1,114; 2.5 |
| 112: 1 gateways | 5.5; 47; 81 | 0 | 1; 0 | 1 of 16 | 1.8 | 2.60; 4.75 | 1.1 | 1.00 | 0.0 | 100% | 2,156; 1,318; 4.01 |
| 77: 37 hosts | 14; 44; 98 | 0 | 0; 1 | 1 of 16 | 1.6 | 3.09; 4.40 | 2.5 | 1.00 | 6.9 | 99.9287% | 14,547; 6,793; 4.76 |

Only the twelve worst machines are kept here.
