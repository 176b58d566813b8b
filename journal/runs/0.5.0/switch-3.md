# Where the time goes: corvale (scale 1, seed 2105, seed=2105)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 155 machines; started and loaded in 19.3 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,104,530 packets a second crossed between machines in 965,477 bundles. A packet waited 4.69 ms on average, and 0 bundles were lost.

FAILED: tenant 1916's first try 89.1614% is below 95%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,196 | 51; 304 | 42; 274 | 22; 135 | 2.3; 2.2 | 673 from 0 s | 58; 346 | 44; 143 | 51; 304 |
| boot | 953 | 60; 252 | 55; 251 | 28; 96 | 2.1; 2.6 | 673 from 0 s | 60; 252 | 56; 127* | 60; 252 |
| move | 2,934 | 46; 251 | 36; 208 | 19; 129 | 2.4; 1.9 | 708 from 0 s | 46; 447 | 43; 143 | 46; 251 |
| rule | 178 | 65; 527 | 65; 527 | 27; 181 | 2.4; 2.9 | 571 from 14 s | 100; 527* | 29; 36* | 65; 527 |
| route | 60 | 85; 405* | 85; 405* | 31; 218* | 2.7; 1.9 | 405 from 40 s | 101; 405* | - | 85; 405* |
| floating_ip | 38 | 60; 212* | 58; 212* | 43; 126* | 1.4; 1.7 | 212 from 3 s | 57; 77* | 54; 54* | 60; 212* |
| group | 33 | 51; 395* | 48; 395* | 24; 96* | 2.1; 4.1 | 395 from 0 s | 52; 92* | 29; 57* | 51; 395* |
| edit on most hosts | 138 | 92; 442 | 92; 442 | 34; 179 | 2.7; 2.5 | 527 from 15 s | 99; 405 | - | 92; 442 |
| edit on fewer hosts | 133 | 44; 345 | 43; 345 | 23; 181 | 1.9; 1.9 | 571 from 14 s | - | 29; 57* | 44; 345 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 8.83 ms, and 2.5 within the control plane),
a sync of the store's disk (0.197 ms), a packet on a relay's link (6.06 µs) and a host's wake-up (24.2 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.3 | 953 |
| the API server has it | 1.7 | 5.3 | 953 |
| it is parsed | 1.8 | 5.4 | 953 |
| its transaction leaves | 2.3 | 9.4 | 953 |
| the store answers | 9.0 | 23 | 953 |
| the caller has its answer | 11 | 25 | 953 |
| relays have it: half | 8.6 | 22 | 953 |
| relays have it: the last | 12 | 32 | 953 |
| relays have sent it: half | 9.0 | 23 | 953 |
| relays have sent it: the last | 12 | 32 | 953 |
| its own host applies it | 12 | 37 | 953 |
| gateways apply it: half | 12 | 25 | 953 |
| gateways apply it: the last | 24 | 108 | 953 |
| probes between VMs: half | 34 | 88 | 953 |
| probes between VMs: the last | 49 | 207 | 953 |
| probes by a gateway: half | 56 | 195 | 953 |
| probes by a gateway: the last | 56 | 195 | 953 |
| the read that shows ACTIVE leaves | 22 | 68 | 953 |
| ACTIVE is read | 29 | 84 | 953 |
| **in effect** | 60 | 252 | 953 |
| the limit | 28 | 96 | 953 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 3.2 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.7 | 1.1 |
| the store: disk and round trips | 7.0 | 11.4 |
| sending to its host | 3.5 | 5.7 |
| probes | 48 | 78.4 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 630, a probe between VMs in 322, ACTIVE in 1.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 11 | 28 | 2,934 |
| probes between VMs: half | 27 | 87 | 2,934 |
| probes between VMs: the last | 39 | 229 | 2,934 |
| probes by a gateway: half | 40 | 119 | 2,934 |
| probes by a gateway: the last | 41 | 120 | 2,934 |
| **in effect** | 46 | 251 | 2,934 |
| the limit | 19 | 129 | 2,934 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 27 | 59.8 |
| the other probes | 18 | 40.2 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1635, a probe between VMs in 1295, an API call in 4.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.7* | 38 |
| the API server has it | 1.7 | 4.1* | 38 |
| it is parsed | 1.8 | 4.2* | 38 |
| its transaction leaves | 2.2 | 5.9* | 38 |
| the store answers | 8.9 | 15* | 38 |
| the caller has its answer | 11 | 17* | 38 |
| relays have it: half | 8.5 | 16* | 38 |
| relays have it: the last | 12 | 23* | 38 |
| relays have sent it: half | 8.8 | 17* | 38 |
| relays have sent it: the last | 12 | 23* | 38 |
| gateways apply it: half | 12 | 19* | 38 |
| gateways apply it: the last | 22 | 93* | 38 |
| probes by a gateway: half | 42 | 64* | 38 |
| probes by a gateway: the last | 60 | 212* | 38 |
| **in effect** | 60 | 212* | 38 |
| the limit | 43 | 126* | 38 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 3.0 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 0.8 |
| the store: disk and round trips | 7.1 | 11.5 |
| sending to gateways | 16 | 26.2 |
| probes | 36 | 58.3 |

What came last: a probe by a gateway in 38.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.2 | 138 |
| the API server has it | 1.8 | 5.6 | 138 |
| it is parsed | 1.9 | 5.7 | 138 |
| its transaction leaves | 2.7 | 6.5 | 138 |
| the store answers | 9.5 | 20 | 138 |
| the caller has its answer | 11 | 26 | 138 |
| relays have it: half | 9.5 | 24 | 138 |
| relays have it: the last | 13 | 34 | 138 |
| relays have sent it: half | 17 | 31 | 138 |
| relays have sent it: the last | 24 | 51 | 138 |
| gateways apply it: half | 18 | 71 | 138 |
| gateways apply it: the last | 36 | 123 | 138 |
| each machine's first host: half | 13 | 27 | 138 |
| hosts apply it: half | 19 | 35 | 138 |
| hosts apply it: 90% | 28 | 52 | 138 |
| hosts apply it: the last | 89 | 414 | 138 |
| machines finish: half | 30 | 58 | 138 |
| machines finish: 90% | 34 | 63 | 138 |
| machines finish: the last | 89 | 414 | 138 |
| probes between VMs: half | 30 | 44 | 138 |
| probes between VMs: the last | 46 | 442 | 138 |
| **in effect** | 92 | 442 | 138 |
| the limit | 34 | 179 | 138 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 1.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.8 | 0.7 |
| the store: disk and round trips | 6.7 | 6.0 |
| sending to 90% of the hosts | 19 | 17.7 |
| the long tail | 81 | 73.6 |

What came last: the last host in 119, a probe between VMs in 19.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.3 | 133 |
| the API server has it | 1.7 | 5.5 | 133 |
| it is parsed | 1.8 | 5.6 | 133 |
| its transaction leaves | 2.1 | 5.9 | 133 |
| the store answers | 8.6 | 17 | 133 |
| the caller has its answer | 10 | 20 | 133 |
| relays have it: half | 8.1 | 17 | 133 |
| relays have it: the last | 12 | 29 | 133 |
| relays have sent it: half | 8.9 | 17 | 133 |
| relays have sent it: the last | 13 | 30 | 133 |
| gateways apply it: half | 16 | 62 | 133 |
| gateways apply it: the last | 30 | 128 | 133 |
| each machine's first host: half | 10 | 19 | 133 |
| hosts apply it: half | 11 | 19 | 133 |
| hosts apply it: 90% | 16 | 32 | 133 |
| hosts apply it: the last | 32 | 345 | 133 |
| machines finish: half | 12 | 29 | 133 |
| machines finish: 90% | 18 | 33 | 133 |
| machines finish: the last | 32 | 345 | 133 |
| probes between VMs: half | 22 | 43 | 133 |
| probes between VMs: the last | 36 | 278 | 133 |
| **in effect** | 44 | 345 | 133 |
| the limit | 23 | 181 | 133 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 4.3 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.3 | 0.5 |
| the store: disk and round trips | 6.7 | 14.0 |
| sending to 90% of the hosts | 8.1 | 16.9 |
| the long tail | 31 | 64.1 |

What came last: a probe between VMs in 82, the last host in 51.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 9.7 | 24 | 11,448 |
| a write: outside the server | 2.6 | 9.9 | 11,448 |
| a write: receive | 0.1 | 0.2 | 11,448 |
| a write: queue | 0.3 | 1.5 | 11,448 |
| a write: store | 6.2 | 15 | 11,448 |
| a write: answer | 0.1 | 0.8 | 11,448 |
| a read | 6.2 | 19 | 953 |
| a read: outside the server | 2.2 | 9.2 | 953 |
| a read: receive | 0.0 | 0.1 | 953 |
| a read: store | 3.3 | 12 | 953 |
| a read: answer | 0.1 | 0.3 | 953 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.6 | 62 | 4,196 |
| the pause before the slowest probe | 7.9 | 63 | 4,196 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 953 |
| that, and the read before it | 5.9 | 14 | 953 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.5 | 2.9 | 4.5 | 12.1 | 9.0 | 0.2 | 66.8 |
| 16 with gateways | 2.4 | 2.6 | 5.3 | 12.7 | 16.0 | 0.0 | 61.0 |
| 125 with hosts | 4.9 | 4.1 | 7.8 | 9.6 | 15.0 | 0.0 | 58.6 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.732 | 33.6 | 37.7 | 0 |
| gateway | 6.29 | 52.8 | 309 | 27.4 |
| host | 89.2 | 45.6 | 50 | 68.9 |
| relay | 1.84 | 41.4 | 133 | 39.4 |
| store | 1.56 | 38.3 | 64.9 | 26.1 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 16 | 153 (11), 126 (3), 45 (1), 99 (1) |
| route, ended by the last host: a slower machine: its cores were stolen | 6 | 126 (3), 153 (2), 134 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 6 | 153 (3), 126 (2), 134 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 126 (2), 45 (1), 153 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 153 (2), 134 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 153 (3) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 128 (1) |
| group, ended by the last host: a slower machine: its cores were stolen | 1 | 153 (1) |
| move, ended by a probe between VMs: waiting for others, on sound machines | 1 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 126: 35 hosts | 8.8; 360; 593 | 0 | 75; 52 | 10 of 10 | 1.6 | 2.23; 5.74 | 2.2 | 1.00 | 44 | 96.7293% | 14,490; 6,462; 6.12 |
| 153: 34 hosts | 12; 280; 478 | 0 | 92; 174 | 10 of 10 | 1.5 | 2.67; 6.25 | 2.1 | 1.00 | 76 | 89.3799% | 11,280; 5,754; 7.96 |
| 43: 32 hosts | 7.5; 135; 245 | 0 | 0; 15 | 7 of 10 | 3.0 | 2.84; 5.95 | 1.9 | 1.00 | 26 | 98.6215% | 10,234; 6,011; 4.65 |
| 40: 1 gateways | 8.2; 119; 319 | 0 | 11; 8 | 9 of 10 | 3.3 | 1.63; 5.40 | 1.6 | 1.00 | 0.0 | 100% | 27,564; 7,652; 5.86 |
| 134: 34 hosts | 4.7; 106; 333 | 0 | 7; 22 | 10 of 10 | 1.2 | 1.40; 5.64 | 2.6 | 1.00 | 19 | 98.9192% | 14,374; 6,468; 5.23 |
| 99: 34 hosts | 5.1; 100; 267 | 0 | 11; 8 | 9 of 10 | 1.8 | 1.81; 5.78 | 2.0 | 1.00 | 18 | 98.7003% | 9,717; 5,771; 4.68 |
| 139: 35 hosts | 4.5; 95; 224 | 0 | 1; 5 | 6 of 10 | 2.7 | 1.30; 5.51 | 2.3 | 1.00 | 15 | 99.5549% | 10,670; 6,119; 4.61 |
| 89: 34 hosts | 8.4; 94; 179 | 0 | 0; 2 | 2 of 10 | 2.4 | 2.06; 5.79 | 1.8 | 1.00 | 27 | 99.6113% | 13,049; 6,509; 5.03 |
| 123: 35 hosts | 11; 89; 138 | 0 | 0; 0 | 0 of 10 | 2.0 | 2.92; 5.51 | 2.4 | 1.00 | 22 | 99.5003% | 14,612; 6,562; 5.16 |
| 45: 32 hosts | 4.6; 61; 142 | 0 | 0; 1 | 1 of 10 | 3.5 | 1.70; 5.03 | 1.7 | 1.00 | 14 | 99.7029% | 13,527; 5,968; 4.67 |
