# Where the time goes: corvale (scale 1, seed 4412, seed=4412)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 148 machines; started and loaded in 24.3 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,107,863 packets a second crossed between machines in 946,651 bundles. A packet waited 4.8 ms on average, and 0 bundles were lost.

FAILED: 1753 wrongly_dropped, tenant 2886's first try 86.4799% is below 95%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,198 | 53; 290 | 45; 259 | 23; 131 | 2.3; 2.2 | 791 from 4 s | 66; 278 | 46; 220 | 53; 290 |
| boot | 948 | 71; 247 | 64; 238 | 29; 95 | 2.5; 2.6 | 877 from 3 s | 72; 178 | 64; 652* | 71; 247 |
| move | 2,944 | 46; 264 | 37; 205 | 20; 130 | 2.3; 2.0 | 708 from 4 s | 47; 264 | 44; 219 | 46; 264 |
| rule | 178 | 66; 499 | 66; 499 | 27; 232 | 2.4; 2.2 | 649 from 4 s | 83; 649* | 34; 55* | 66; 499 |
| route | 56 | 84; 1,132* | 79; 950* | 27; 233* | 3.1; 4.8 | 1,132 from 3 s | 86; 1,132* | - | 84; 1,132* |
| floating_ip | 38 | 71; 606* | 70; 579* | 44; 108* | 1.6; 5.6 | 606 from 13 s | 132; 606* | 96; 140* | 71; 606* |
| group | 34 | 49; 691* | 47; 691* | 23; 174* | 2.1; 4.0 | 691 from 4 s | 47; 89* | - | 49; 691* |
| edit on most hosts | 145 | 84; 691 | 83; 691 | 28; 232 | 3.0; 3.0 | 1,132 from 3 s | 84; 649 | - | 84; 691 |
| edit on fewer hosts | 123 | 48; 413 | 45; 413 | 22; 217 | 2.2; 1.9 | 447 from 5 s | - | 34; 55* | 48; 413 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 9.96 ms, and 2.2 within the control plane),
a sync of the store's disk (0.15 ms), a packet on a relay's link (5.54 µs) and a host's wake-up (24 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 2.3 | 948 |
| the API server has it | 1.9 | 6.3 | 948 |
| it is parsed | 2.0 | 6.4 | 948 |
| its transaction leaves | 2.6 | 32 | 948 |
| the store answers | 12 | 76 | 948 |
| the caller has its answer | 14 | 77 | 948 |
| relays have it: half | 13 | 76 | 948 |
| relays have it: the last | 18 | 81 | 948 |
| relays have sent it: half | 14 | 77 | 948 |
| relays have sent it: the last | 19 | 85 | 948 |
| its own host applies it | 17 | 81 | 948 |
| gateways apply it: half | 16 | 81 | 948 |
| gateways apply it: the last | 23 | 87 | 948 |
| probes between VMs: half | 40 | 124 | 948 |
| probes between VMs: the last | 60 | 234 | 948 |
| probes by a gateway: half | 65 | 178 | 948 |
| probes by a gateway: the last | 65 | 178 | 948 |
| the read that shows ACTIVE leaves | 26 | 94 | 948 |
| ACTIVE is read | 35 | 122 | 948 |
| **in effect** | 71 | 247 | 948 |
| the limit | 29 | 95 | 948 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 3.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 2.0 | 2.8 |
| the store: disk and round trips | 13 | 18.7 |
| sending to its host | 4.5 | 6.3 |
| probes | 49 | 68.9 |
| waiting for ACTIVE | 0.1 | 0.1 |

What came last: a probe by a gateway in 643, a probe between VMs in 293, ACTIVE in 12.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 15 | 66 | 2,944 |
| probes between VMs: half | 27 | 114 | 2,944 |
| probes between VMs: the last | 39 | 235 | 2,944 |
| probes by a gateway: half | 41 | 162 | 2,944 |
| probes by a gateway: the last | 42 | 162 | 2,944 |
| **in effect** | 46 | 264 | 2,944 |
| the limit | 20 | 130 | 2,944 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 27 | 58.6 |
| the other probes | 19 | 40.3 |
| waiting for an API call | 0.5 | 1.1 |

What came last: a probe by a gateway in 1682, a probe between VMs in 1136, an API call in 126.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.6* | 38 |
| the API server has it | 1.6 | 3.3* | 38 |
| it is parsed | 1.7 | 3.4* | 38 |
| its transaction leaves | 2.0 | 5.9* | 38 |
| the store answers | 12 | 36* | 38 |
| the caller has its answer | 14 | 37* | 38 |
| relays have it: half | 12 | 36* | 38 |
| relays have it: the last | 14 | 46* | 38 |
| relays have sent it: half | 12 | 37* | 38 |
| relays have sent it: the last | 14 | 47* | 38 |
| gateways apply it: half | 15 | 40* | 38 |
| gateways apply it: the last | 23 | 50* | 38 |
| probes by a gateway: half | 49 | 162* | 38 |
| probes by a gateway: the last | 71 | 606* | 38 |
| **in effect** | 71 | 606* | 38 |
| the limit | 44 | 108* | 38 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 0.6 |
| the store: disk and round trips | 13 | 15.9 |
| sending to gateways | 9.6 | 11.8 |
| probes | 56 | 69.2 |

What came last: a probe by a gateway in 38.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.2 | 145 |
| the API server has it | 1.9 | 5.6 | 145 |
| it is parsed | 2.0 | 5.7 | 145 |
| its transaction leaves | 2.8 | 24 | 145 |
| the store answers | 12 | 76 | 145 |
| the caller has its answer | 15 | 78 | 145 |
| relays have it: half | 13 | 76 | 145 |
| relays have it: the last | 17 | 77 | 145 |
| relays have sent it: half | 21 | 83 | 145 |
| relays have sent it: the last | 28 | 86 | 145 |
| gateways apply it: half | 25 | 105 | 145 |
| gateways apply it: the last | 32 | 117 | 145 |
| each machine's first host: half | 16 | 79 | 145 |
| hosts apply it: half | 23 | 86 | 145 |
| hosts apply it: 90% | 31 | 92 | 145 |
| hosts apply it: the last | 79 | 499 | 145 |
| machines finish: half | 32 | 91 | 145 |
| machines finish: 90% | 36 | 97 | 145 |
| machines finish: the last | 79 | 499 | 145 |
| probes between VMs: half | 33 | 98 | 145 |
| probes between VMs: the last | 51 | 649 | 145 |
| **in effect** | 84 | 691 | 145 |
| the limit | 28 | 232 | 145 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.3 | 2.5 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.2 | 1.3 |
| the store: disk and round trips | 11 | 12.3 |
| sending to 90% of the hosts | 19 | 20.3 |
| the long tail | 59 | 63.5 |

What came last: the last host in 117, a probe between VMs in 28.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 6.5 | 123 |
| the API server has it | 1.8 | 8.2 | 123 |
| it is parsed | 1.9 | 8.2 | 123 |
| its transaction leaves | 2.2 | 9.9 | 123 |
| the store answers | 13 | 60 | 123 |
| the caller has its answer | 14 | 63 | 123 |
| relays have it: half | 13 | 58 | 123 |
| relays have it: the last | 15 | 76 | 123 |
| relays have sent it: half | 14 | 59 | 123 |
| relays have sent it: the last | 16 | 79 | 123 |
| gateways apply it: half | 23 | 81 | 123 |
| gateways apply it: the last | 31 | 87 | 123 |
| each machine's first host: half | 15 | 61 | 123 |
| hosts apply it: half | 15 | 62 | 123 |
| hosts apply it: 90% | 20 | 64 | 123 |
| hosts apply it: the last | 40 | 335 | 123 |
| machines finish: half | 16 | 62 | 123 |
| machines finish: 90% | 20 | 64 | 123 |
| machines finish: the last | 40 | 335 | 123 |
| probes between VMs: half | 27 | 75 | 123 |
| probes between VMs: the last | 41 | 413 | 123 |
| **in effect** | 48 | 413 | 123 |
| the limit | 22 | 217 | 123 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 3.8 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.4 | 0.8 |
| the store: disk and round trips | 13 | 22.0 |
| sending to 90% of the hosts | 7.8 | 13.7 |
| the long tail | 34 | 59.6 |

What came last: a probe between VMs in 75, the last host in 48.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 13 | 60 | 11,452 |
| a write: outside the server | 2.7 | 9.4 | 11,452 |
| a write: receive | 0.1 | 0.2 | 11,452 |
| a write: queue | 0.2 | 15 | 11,452 |
| a write: store | 8.5 | 48 | 11,452 |
| a write: answer | 0.1 | 0.6 | 11,452 |
| a read | 8.0 | 38 | 948 |
| a read: outside the server | 2.7 | 9.2 | 948 |
| a read: receive | 0.0 | 0.1 | 948 |
| a read: store | 4.6 | 34 | 948 |
| a read: answer | 0.1 | 0.2 | 948 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.5 | 59 | 4,198 |
| the pause before the slowest probe | 7.7 | 59 | 4,198 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 948 |
| that, and the read before it | 6.0 | 20 | 948 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 3.1 | 2.1 | 3.6 | 9.9 | 5.2 | 0.2 | 75.9 |
| 16 with gateways | 2.8 | 3.2 | 6.4 | 15.3 | 8.6 | 0.0 | 63.7 |
| 118 with hosts | 5.5 | 4.8 | 10.0 | 11.9 | 9.5 | 0.0 | 58.4 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.647 | 31.0 | 94.9 | 4.79 |
| gateway | 7.35 | 54.0 | 355 | 26.4 |
| host | 94 | 46.6 | 51.3 | 69.5 |
| relay | 1.97 | 41.4 | 142 | 15.4 |
| store | 1.8 | 43.1 | 85.4 | 22.4 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 15 | 40 (14), 115 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 5 | 40 (5) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 4 | 40 (3), 82 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 40 (4) |
| route, ended by the last host: a slower machine: its cores were stolen | 3 | 40 (3) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 40 (3) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 2 | 40 (2) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 40 (1) |
| floating_ip, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| group, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 40 (1) |
| group, ended by the last host: a slower machine: its cores were stolen | 1 | 40 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 40 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| wrongly_dropped | 1,753 | 1,753 | 1,753 | 0 | 0 | 0 | 499; 953 | 40 (1753) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 40: 29 hosts | 14; 508; 953 | 0 | 197; 171 | 9 of 9 | 3.1 | 2.77; 6.38 | 2.0 | 1.00 | 168 | 86.732% | 17,753; 5,606; 9.98 |
| 126: 37 hosts | 15; 147; 271 | 0 | 20; 17 | 9 of 9 | 2.3 | 2.48; 5.42 | 2.7 | 1.00 | 27 | 98.0703% | 15,194; 6,252; 6.85 |
| 115: 38 hosts | 8.4; 130; 231 | 0 | 3; 12 | 8 of 9 | 1.7 | 1.97; 5.29 | 2.3 | 1.00 | 32 | 98.1661% | 15,456; 6,650; 6.06 |
| 82: 37 hosts | 13; 100; 214 | 0 | 0; 4 | 2 of 9 | 1.7 | 2.32; 5.30 | 2.9 | 1.00 | 14 | 99.2967% | 14,180; 6,541; 5.52 |
| 65: 36 hosts | 16; 65; 114 | 0 | 0; 0 | 0 of 9 | 2.1 | 3.70; 5.13 | 2.3 | 1.00 | 12 | 99.5376% | 11,478; 6,203; 4.84 |
| 45: 32 hosts | 13; 63; 118 | 0 | 0; 0 | 0 of 9 | 2.2 | 3.39; 5.13 | 2.2 | 1.00 | 14 | 99.6704% | 13,862; 6,016; 5.05 |
| 76: 37 hosts | 11; 62; 100 | 0 | 0; 0 | 0 of 9 | 1.5 | 2.43; 5.01 | 2.6 | 1.00 | 10 | 99.699% | 11,536; 6,519; 4.42 |
| 52: 34 hosts | 9.7; 43; 83 | 0 | 3; 2 | 1 of 9 | 1.6 | 2.39; 4.31 | 2.8 | 1.00 | 6.4 | 99.6583% | 16,083; 6,566; 4.93 |
| 77: 37 hosts | 12; 42; 136 | 0 | 29; 24 | 1 of 9 | 2.4 | 1.28; 2.95 | 4.0 | 1.00 | 4.9 | 99.5719% | 13,769; 6,502; 4.68 |
| 39: 1 gateways | 8.1; 38; 70 | 0 | 14; 13 | 1 of 9 | 2.3 | 0.95; 3.61 | 2.2 | 1.00 | 0.0 | 100% | 30,021; 8,292; 5.82 |
| 93: 37 hosts | 7.0; 37; 85 | 0 | 0; 0 | 0 of 9 | 2.0 | 1.32; 4.43 | 3.1 | 1.00 | 3.8 | 99.7185% | 14,769; 7,371; 4.78 |
| 64: 1 gateways | 13; 37; 61 | 0 | 0; 0 | 0 of 9 | 1.7 | 1.91; 3.17 | 2.1 | 1.00 | 0.0 | 100% | 31,260; 8,264; 5.84 |

Only the twelve worst machines are kept here.
