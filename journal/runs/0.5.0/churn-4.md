# Where the time goes: corvale-churn (scale 1, seed 1, traffic.connections_per_s=25000, duration_s=42)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 126 machines; started and loaded in 23.1 s, measured for 42 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,285 | 124; 1,545 | 113; 1,390 | 26; 104 | 4.8; 14.9 | 1,922 from 30 s | 141; 1,550 | 71; 602* | 124; 1,545 |
| boot | 3,739 | 122; 1,285 | 112; 1,122 | 25; 107 | 4.8; 12.0 | 1,807 from 32 s | 139; 1,490 | 73; 181* | 122; 1,285 |
| move | 189 | 43; 1,405 | 40; 1,205 | 23; 68 | 1.9; 20.6 | 1,405 from 24 s | 49; 1,405* | 51; 51* | 43; 1,405 |
| rule | 146 | 248; 2,830 | 248; 2,830 | 37; 102 | 6.8; 27.8 | 2,830 from 22 s | 266; 2,081* | 71; 602* | 248; 2,830 |
| route | 20 | 222; 517* | 222; 517* | 45; 90* | 4.9; 5.7 | 517 from 18 s | 201; 342* | - | 222; 517* |
| floating_ip | 28 | 73; 136* | 59; 136* | 26; 122* | 2.8; 1.1 | 136 from 5 s | 64; 136* | 29; 29* | 73; 136* |
| group | 163 | 253; 2,803 | 253; 2,803 | 36; 99 | 7.0; 28.3 | 2,803 from 23 s | 240; 2,387* | - | 253; 2,803 |
| edit on most hosts | 259 | 255; 2,803 | 255; 2,803 | 37; 98 | 6.8; 28.6 | 2,830 from 22 s | 253; 2,387 | - | 255; 2,803 |
| edit on fewer hosts | 70 | 210; 1,922* | 210; 1,922* | 35; 99* | 6.1; 19.4 | 1,922 from 22 s | - | 71; 602* | 210; 1,922* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.25 ms, and 7.42 within the control plane),
a sync of the store's disk (0.387 ms), a packet on a relay's link (5.14 µs) and a host's wake-up (30.9 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 34 | 3,739 |
| the API server has it | 2.4 | 37 | 3,739 |
| it is parsed | 2.5 | 37 | 3,739 |
| its transaction leaves | 19 | 112 | 3,739 |
| the store answers | 44 | 177 | 3,739 |
| the caller has its answer | 47 | 186 | 3,739 |
| relays have it: half | 46 | 177 | 3,739 |
| relays have it: the last | 65 | 262 | 3,739 |
| relays have sent it: half | 69 | 610 | 3,739 |
| relays have sent it: the last | 545 | 6,325 | 3,739 |
| its own host applies it | 64 | 446 | 3,739 |
| gateways apply it: half | 52 | 191 | 3,739 |
| gateways apply it: the last | 86 | 545 | 3,739 |
| probes between VMs: half | 74 | 462 | 3,739 |
| probes between VMs: the last | 105 | 1,285 | 3,739 |
| probes by a gateway: half | 85 | 466 | 3,739 |
| probes by a gateway: the last | 85 | 466 | 3,739 |
| the read that shows ACTIVE leaves | 83 | 491 | 3,739 |
| ACTIVE is read | 106 | 529 | 3,739 |
| **in effect** | 122 | 1,285 | 3,739 |
| the limit | 25 | 107 | 3,739 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.8 | 2.8 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 15 | 14.3 |
| the store: disk and round trips | 21 | 20.5 |
| sending to its host | 16 | 15.8 |
| probes | 36 | 34.5 |
| waiting for ACTIVE | 13 | 12.2 |

What came last: ACTIVE in 2223, a probe between VMs in 1343, a probe by a gateway in 173.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 39 | 139 | 189 |
| probes between VMs: half | 6.2 | 1,334 | 189 |
| probes between VMs: the last | 12 | 1,335 | 189 |
| probes by a gateway: half | 9.5 | 1,405 | 189 |
| probes by a gateway: the last | 9.6 | 1,405 | 189 |
| **in effect** | 43 | 1,405 | 189 |
| the limit | 23 | 68 | 189 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 8.7 | 20.6 |
| the other probes | 12 | 28.5 |
| waiting for an API call | 21 | 50.9 |

What came last: an API call in 159, a probe between VMs in 17, a probe by a gateway in 13.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.5* | 28 |
| the API server has it | 1.7 | 6.2* | 28 |
| it is parsed | 1.8 | 6.2* | 28 |
| its transaction leaves | 6.8 | 25* | 28 |
| the store answers | 28 | 83* | 28 |
| the caller has its answer | 29 | 86* | 28 |
| relays have it: half | 28 | 86* | 28 |
| relays have it: the last | 44 | 100* | 28 |
| relays have sent it: half | 37 | 247* | 28 |
| relays have sent it: the last | 144 | 2,349* | 28 |
| gateways apply it: half | 35 | 90* | 28 |
| gateways apply it: the last | 65 | 121* | 28 |
| probes by a gateway: half | 42 | 103* | 28 |
| probes by a gateway: the last | 73 | 136* | 28 |
| **in effect** | 73 | 136* | 28 |
| the limit | 26 | 122* | 28 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 3.0 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 6.5 | 10.0 |
| the store: disk and round trips | 23 | 35.7 |
| sending to gateways | 24 | 37.2 |
| probes | 9.0 | 14.0 |

What came last: a probe by a gateway in 28.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.1 | 259 |
| the API server has it | 1.9 | 6.6 | 259 |
| it is parsed | 2.0 | 6.7 | 259 |
| its transaction leaves | 11 | 86 | 259 |
| the store answers | 30 | 141 | 259 |
| the caller has its answer | 32 | 143 | 259 |
| relays have it: half | 33 | 144 | 259 |
| relays have it: the last | 49 | 158 | 259 |
| relays have sent it: half | 43 | 281 | 259 |
| relays have sent it: the last | 237 | 5,870 | 259 |
| gateways apply it: half | 38 | 150 | 259 |
| gateways apply it: the last | 62 | 192 | 259 |
| each machine's first host: half | 36 | 145 | 259 |
| hosts apply it: half | 67 | 204 | 259 |
| hosts apply it: 90% | 118 | 602 | 259 |
| hosts apply it: the last | 255 | 2,803 | 259 |
| machines finish: half | 155 | 1,593 | 259 |
| machines finish: 90% | 197 | 2,260 | 259 |
| machines finish: the last | 255 | 2,803 | 259 |
| probes between VMs: half | 66 | 198 | 259 |
| probes between VMs: the last | 115 | 982 | 259 |
| **in effect** | 255 | 2,803 | 259 |
| the limit | 37 | 98 | 259 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 0.8 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 10 | 4.5 |
| the store: disk and round trips | 20 | 8.9 |
| sending to 90% of the hosts | 82 | 36.2 |
| the long tail | 112 | 49.5 |

What came last: the last host in 258, a probe between VMs in 1.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 2.4* | 70 |
| the API server has it | 2.0 | 7.1* | 70 |
| it is parsed | 2.1 | 7.3* | 70 |
| its transaction leaves | 4.9 | 42* | 70 |
| the store answers | 21 | 127* | 70 |
| the caller has its answer | 24 | 129* | 70 |
| relays have it: half | 23 | 133* | 70 |
| relays have it: the last | 39 | 137* | 70 |
| relays have sent it: half | 37 | 237* | 70 |
| relays have sent it: the last | 340 | 5,846* | 70 |
| gateways apply it: half | 29 | 132* | 70 |
| gateways apply it: the last | 56 | 201* | 70 |
| each machine's first host: half | 33 | 141* | 70 |
| hosts apply it: half | 57 | 167* | 70 |
| hosts apply it: 90% | 104 | 600* | 70 |
| hosts apply it: the last | 207 | 1,922* | 70 |
| machines finish: half | 102 | 316* | 70 |
| machines finish: 90% | 157 | 937* | 70 |
| machines finish: the last | 207 | 1,922* | 70 |
| probes between VMs: half | 59 | 218* | 70 |
| probes between VMs: the last | 107 | 602* | 70 |
| **in effect** | 210 | 1,922* | 70 |
| the limit | 35 | 99* | 70 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 1.0 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 5.0 | 2.6 |
| the store: disk and round trips | 18 | 9.2 |
| sending to 90% of the hosts | 81 | 40.8 |
| the long tail | 92 | 46.4 |

What came last: the last host in 61, a probe between VMs in 9.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 36 | 174 | 102,032 |
| a write: outside the server | 3.5 | 14 | 102,032 |
| a write: receive | 0.1 | 0.3 | 102,032 |
| a write: queue | 11 | 99 | 102,032 |
| a write: store | 19 | 102 | 102,032 |
| a write: answer | 0.6 | 5.6 | 102,032 |
| a read | 17 | 85 | 3,747 |
| a read: outside the server | 3.2 | 14 | 3,747 |
| a read: receive | 0.0 | 0.2 | 3,747 |
| a read: store | 13 | 79 | 3,747 |
| a read: answer | 0.1 | 0.4 | 3,747 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 5.6 | 55 | 4,285 |
| the pause before the slowest probe | 2.5 | 46 | 4,285 |
| the pause before the read that shows ACTIVE | 0.0 | 1.3 | 3,747 |
| that, and the read before it | 13 | 47 | 3,747 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 16.5 | 5.8 | 2.1 | 21.2 | 2.1 | 1.7 | 50.7 |
| 16 with gateways | 2.4 | 2.0 | 0.2 | 13.7 | 2.5 | 0.0 | 79.1 |
| 96 with hosts | 9.4 | 4.5 | 2.6 | 10.0 | 5.0 | 0.0 | 68.5 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 5.37 | 19.9 | 282 | 54.7 |
| gateway | 5.01 | 45.8 | 150 | 16.9 |
| host | 97 | 32.3 | 187 | 90.9 |
| relay | 5.28 | 33.1 | 385 | 183 |
| store | 5.19 | 24.8 | 157 | 28.4 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: waiting for others, on sound machines | 26 | |
| group, ended by the last host: waiting for others, on sound machines | 8 | |
| rule, ended by the last host: waiting for others, on sound machines | 4 | |
| boot, ended by ACTIVE: waiting for others, on sound machines | 1 | |
| boot, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| group, ended by a probe between VMs: waiting for others, on sound machines | 1 | |
| move, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 52: 46 hosts | 29; 163; 254 | 0 | 3; 35 | 8 of 9 | 2.0 | 4.64; 5.23 | 1.6 | 1.00 | 35 | 97.4224% |
| 13: relay-7 | 7.8; 115; 416 | 0 | 0; 41 | 8 of 9 | 1.5 | 0.15; 0.42 | 1.9 | 1.00 | 0.0 | 100% |
| 114: 48 hosts | 13; 85; 155 | 0 | 0; 0 | 0 of 9 | 4.1 | 3.83; 4.69 | 2.3 | 1.00 | 17 | 99.6202% |
| 7: relay-1 | 5.1; 83; 367 | 0 | 0; 18 | 5 of 9 | 2.2 | 0.10; 0.32 | 2.0 | 1.00 | 0.0 | 100% |
| 43: 44 hosts | 14; 82; 127 | 0 | 0; 1 | 1 of 9 | 3.1 | 3.65; 4.72 | 2.4 | 1.00 | 16 | 99.8652% |
| 11: relay-5 | 6.8; 74; 141 | 0 | 1; 1 | 4 of 9 | 1.8 | 0.10; 0.30 | 1.9 | 1.00 | 0.0 | 100% |
| 6: relay-0 | 3.3; 65; 179 | 0 | 1; 2 | 3 of 9 | 1.4 | 0.10; 0.35 | 1.9 | 1.00 | 0.0 | 100% |
| 106: 48 hosts | 1.8; 65; 156 | 0 | 1; 0 | 1 of 9 | 0.9 | 1.06; 3.76 | 2.1 | 1.00 | 9.2 | 99.8962% |
| 8: relay-2 | 13; 63; 117 | 0 | 0; 0 | 0 of 9 | 2.0 | 0.30; 0.41 | 2.0 | 1.00 | 0.0 | 100% |
| 12: relay-6 | 2.5; 60; 247 | 0 | 11; 4 | 5 of 9 | 1.0 | 0.05; 0.35 | 1.8 | 1.00 | 0.0 | 100% |
| 9: relay-3 | 4.3; 54; 165 | 0 | 0; 0 | 1 of 9 | 0.8 | 0.14; 0.43 | 2.0 | 1.00 | 0.0 | 100% |
| 10: relay-4 | 8.4; 51; 90 | 0 | 0; 0 | 0 of 9 | 2.3 | 0.21; 0.54 | 1.8 | 1.00 | 0.0 | 100% |

Only the twelve worst machines are kept here.
