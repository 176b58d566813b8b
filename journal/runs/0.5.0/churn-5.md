# Where the time goes: corvale-churn (scale 1, seed 1, traffic.connections_per_s=25000, duration_s=42)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 144 machines; started and loaded in 24.3 s, measured for 42 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,285 | 79; 220 | 68; 218 | 21; 36 | 3.8; 6.0 | 286 from 32 s | 92; 204 | 45; 66* | 79; 220 |
| boot | 3,739 | 77; 186 | 67; 175 | 21; 37 | 3.8; 5.1 | 267 from 32 s | 91; 189 | 57; 66* | 77; 186 |
| move | 189 | 30; 184 | 30; 184 | 19; 19 | 1.5; 9.6 | 255 from 31 s | 34; 255* | 15; 15* | 30; 184 |
| rule | 146 | 112; 288 | 112; 288 | 20; 45 | 5.5; 6.4 | 303 from 32 s | 121; 288* | 15; 58* | 112; 288 |
| route | 20 | 109; 150* | 109; 150* | 20; 42* | 5.5; 3.6 | 150 from 18 s | 112; 148* | - | 109; 150* |
| floating_ip | 28 | 37; 79* | 35; 76* | 21; 26* | 1.7; 3.1 | 79 from 0 s | 54; 79* | 37; 37* | 37; 79* |
| group | 163 | 113; 239 | 113; 239 | 20; 28 | 5.5; 8.6 | 239 from 18 s | 114; 222* | - | 113; 239 |
| edit on most hosts | 259 | 116; 288 | 116; 288 | 20; 42 | 5.7; 6.9 | 303 from 32 s | 116; 288 | - | 116; 288 |
| edit on fewer hosts | 70 | 99; 239* | 99; 239* | 20; 28* | 4.9; 8.6 | 239 from 18 s | - | 15; 58* | 99; 239* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 1.85 ms, and 6.22 within the control plane),
a sync of the store's disk (0.487 ms), a packet on a relay's link (3.38 µs) and a host's wake-up (29.5 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 9.4 | 3,739 |
| the API server has it | 2.6 | 27 | 3,739 |
| it is parsed | 2.7 | 27 | 3,739 |
| its transaction leaves | 14 | 90 | 3,739 |
| the store answers | 31 | 118 | 3,739 |
| the caller has its answer | 34 | 126 | 3,739 |
| relays have it: half | 31 | 116 | 3,739 |
| relays have it: the last | 37 | 124 | 3,739 |
| relays have sent it: half | 34 | 122 | 3,739 |
| relays have sent it: the last | 55 | 299 | 3,739 |
| its own host applies it | 42 | 129 | 3,739 |
| gateways apply it: half | 37 | 124 | 3,739 |
| gateways apply it: the last | 51 | 155 | 3,739 |
| probes between VMs: half | 51 | 144 | 3,739 |
| probes between VMs: the last | 59 | 170 | 3,739 |
| probes by a gateway: half | 57 | 155 | 3,739 |
| probes by a gateway: the last | 57 | 155 | 3,739 |
| the read that shows ACTIVE leaves | 59 | 159 | 3,739 |
| ACTIVE is read | 76 | 183 | 3,739 |
| **in effect** | 77 | 186 | 3,739 |
| the limit | 21 | 37 | 3,739 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.5 | 3.8 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 9.2 | 14.1 |
| the store: disk and round trips | 14 | 21.4 |
| sending to its host | 11 | 16.1 |
| probes | 16 | 24.9 |
| waiting for ACTIVE | 13 | 19.5 |

What came last: ACTIVE in 3217, a probe between VMs in 410, a probe by a gateway in 112.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 30 | 184 | 189 |
| probes between VMs: half | 5.5 | 26 | 189 |
| probes between VMs: the last | 7.5 | 63 | 189 |
| probes by a gateway: half | 7.6 | 32 | 189 |
| probes by a gateway: the last | 7.6 | 32 | 189 |
| **in effect** | 30 | 184 | 189 |
| the limit | 19 | 19 | 189 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 6.5 | 22.0 |
| the other probes | 3.7 | 12.6 |
| waiting for an API call | 19 | 65.4 |

What came last: an API call in 182, a probe by a gateway in 4, a probe between VMs in 3.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.0* | 28 |
| the API server has it | 1.8 | 4.2* | 28 |
| it is parsed | 1.8 | 4.2* | 28 |
| its transaction leaves | 5.7 | 28* | 28 |
| the store answers | 20 | 42* | 28 |
| the caller has its answer | 23 | 47* | 28 |
| relays have it: half | 21 | 45* | 28 |
| relays have it: the last | 27 | 58* | 28 |
| relays have sent it: half | 27 | 50* | 28 |
| relays have sent it: the last | 39 | 333* | 28 |
| gateways apply it: half | 26 | 56* | 28 |
| gateways apply it: the last | 40 | 74* | 28 |
| probes by a gateway: half | 34 | 61* | 28 |
| probes by a gateway: the last | 37 | 79* | 28 |
| **in effect** | 37 | 79* | 28 |
| the limit | 21 | 26* | 28 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.8 | 4.9 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 5.3 | 14.2 |
| the store: disk and round trips | 13 | 35.0 |
| sending to gateways | 14 | 38.1 |
| probes | 2.8 | 7.6 |

What came last: a probe by a gateway in 28.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 7.9 | 259 |
| the API server has it | 2.1 | 18 | 259 |
| it is parsed | 2.2 | 18 | 259 |
| its transaction leaves | 9.9 | 63 | 259 |
| the store answers | 23 | 116 | 259 |
| the caller has its answer | 26 | 121 | 259 |
| relays have it: half | 25 | 118 | 259 |
| relays have it: the last | 32 | 129 | 259 |
| relays have sent it: half | 28 | 120 | 259 |
| relays have sent it: the last | 42 | 245 | 259 |
| gateways apply it: half | 31 | 126 | 259 |
| gateways apply it: the last | 41 | 141 | 259 |
| each machine's first host: half | 29 | 120 | 259 |
| hosts apply it: half | 56 | 148 | 259 |
| hosts apply it: 90% | 83 | 187 | 259 |
| hosts apply it: the last | 116 | 288 | 259 |
| machines finish: half | 94 | 202 | 259 |
| machines finish: 90% | 103 | 214 | 259 |
| machines finish: the last | 116 | 288 | 259 |
| probes between VMs: half | 52 | 148 | 259 |
| probes between VMs: the last | 85 | 187 | 259 |
| **in effect** | 116 | 288 | 259 |
| the limit | 20 | 42 | 259 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 1.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 7.4 | 6.6 |
| the store: disk and round trips | 13 | 11.8 |
| sending to 90% of the hosts | 58 | 52.3 |
| the long tail | 31 | 27.3 |

What came last: the last host in 258, a probe between VMs in 1.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.0* | 70 |
| the API server has it | 2.2 | 7.5* | 70 |
| it is parsed | 2.3 | 7.5* | 70 |
| its transaction leaves | 4.3 | 34* | 70 |
| the store answers | 15 | 56* | 70 |
| the caller has its answer | 18 | 59* | 70 |
| relays have it: half | 18 | 56* | 70 |
| relays have it: the last | 24 | 63* | 70 |
| relays have sent it: half | 21 | 58* | 70 |
| relays have sent it: the last | 35 | 161* | 70 |
| gateways apply it: half | 23 | 58* | 70 |
| gateways apply it: the last | 35 | 82* | 70 |
| each machine's first host: half | 28 | 63* | 70 |
| hosts apply it: half | 46 | 84* | 70 |
| hosts apply it: 90% | 71 | 115* | 70 |
| hosts apply it: the last | 99 | 239* | 70 |
| machines finish: half | 70 | 133* | 70 |
| machines finish: 90% | 85 | 143* | 70 |
| machines finish: the last | 99 | 239* | 70 |
| probes between VMs: half | 46 | 84* | 70 |
| probes between VMs: the last | 71 | 101* | 70 |
| **in effect** | 99 | 239* | 70 |
| the limit | 20 | 28* | 70 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 2.6 | 3.0 |
| the store: disk and round trips | 11 | 13.1 |
| sending to 90% of the hosts | 50 | 56.9 |
| the long tail | 21 | 24.5 |

What came last: the last host in 64, a probe between VMs in 6.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 27 | 117 | 102,032 |
| a write: outside the server | 3.8 | 17 | 102,032 |
| a write: receive | 0.0 | 0.4 | 102,032 |
| a write: queue | 8.1 | 73 | 102,032 |
| a write: store | 13 | 51 | 102,032 |
| a write: answer | 0.7 | 8.3 | 102,032 |
| a read | 14 | 47 | 3,745 |
| a read: outside the server | 3.2 | 20 | 3,745 |
| a read: receive | 0.0 | 0.3 | 3,745 |
| a read: store | 9.4 | 40 | 3,745 |
| a read: answer | 0.1 | 0.6 | 3,745 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 8.0 | 31 | 4,285 |
| the pause before the slowest probe | 2.2 | 8.0 | 4,285 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 3,745 |
| that, and the read before it | 12 | 34 | 3,745 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 13.0 | 4.7 | 1.6 | 20.6 | 1.4 | 1.5 | 57.2 |
| 16 with gateways | 2.1 | 1.8 | 0.1 | 12.2 | 1.9 | 0.0 | 81.9 |
| 114 with hosts | 7.3 | 3.4 | 2.2 | 8.5 | 2.5 | 0.0 | 76.0 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 4.7 | 20.2 | 251 | 117 |
| gateway | 4.93 | 46.2 | 144 | 6.19 |
| host | 98 | 32.1 | 195 | 22.1 |
| relay | 5.51 | 32.7 | 457 | 39.3 |
| store | 4.5 | 26.0 | 135 | 32.2 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by ACTIVE: waiting for the write, on sound machines | 22 | |
| rule, ended by the last host: waiting for others, on sound machines | 8 | |
| group, ended by the last host: waiting for others, on sound machines | 4 | |
| boot, ended by ACTIVE: waiting for others, on sound machines | 2 | |
| boot, ended by a probe between VMs: waiting for the write, on sound machines | 2 | |
| boot, ended by a probe between VMs: waiting for others, on sound machines | 1 | |
| group, ended by the last host: waiting for others, while a relay's machine was slow | 1 | 12 (1) |
| move, ended by an API call: waiting for the write, on sound machines | 1 | |
| rule, ended by the last host: waiting for the write, on sound machines | 1 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 10: relay-4 | 2.9; 76; 519 | 0 | 0; 30 | 7 of 9 | 1.4 | 0.68; 1.43 | 1.7 | 1.00 | 0.0 | 100% |
| 6: relay-0 | 6.1; 44; 119 | 0 | 0; 0 | 0 of 9 | 0.9 | 0.03; 0.08 | 2.4 | 1.00 | 0.0 | 100% |
| 12: relay-6 | 8.1; 40; 87 | 0 | 0; 0 | 0 of 9 | 0.8 | 0.04; 0.07 | 2.5 | 1.00 | 0.0 | 100% |
| 8: relay-2 | 5.4; 40; 120 | 0 | 0; 0 | 0 of 9 | 1.4 | 0.01; 0.05 | 2.4 | 1.00 | 0.0 | 100% |
| 7: relay-1 | 6.1; 40; 120 | 0 | 0; 0 | 0 of 9 | 1.0 | 0.01; 0.05 | 2.4 | 1.00 | 0.0 | 100% |
| 13: relay-7 | 4.4; 36; 216 | 0 | 0; 8 | 4 of 9 | 1.4 | 0.08; 0.16 | 2.3 | 1.00 | 0.0 | 100% |
| 11: relay-5 | 2.6; 36; 205 | 0 | 1; 3 | 3 of 9 | 0.8 | 0.00; 0.02 | 2.4 | 1.00 | 0.0 | 100% |
| 34: 34 hosts | 2.0; 28; 65 | 0 | 0; 0 | 0 of 9 | 1.3 | 1.06; 3.49 | 2.0 | 1.00 | 6.9 | 100% |
| 132: 37 hosts | 2.9; 22; 54 | 0 | 0; 0 | 0 of 9 | 2.6 | 1.66; 3.43 | 2.4 | 1.00 | 5.2 | 100% |
| 9: relay-3 | 1.9; 22; 103 | 0 | 2; 0 | 1 of 9 | 2.2 | 0.01; 0.05 | 1.9 | 1.00 | 0.0 | 100% |
| 125: 38 hosts | 2.7; 20; 31 | 0 | 0; 0 | 0 of 9 | 1.2 | 1.50; 2.95 | 2.4 | 1.00 | 5.4 | 100% |
| 32: 33 hosts | 3.4; 19; 40 | 0 | 0; 0 | 0 of 9 | 1.4 | 1.98; 3.40 | 2.2 | 1.00 | 4.1 | 100% |

Only the twelve worst machines are kept here.
