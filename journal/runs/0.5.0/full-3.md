# Where the time goes: corvale (scale 1, seed 3313, seed=3313)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 144 machines; started and loaded in 18.6 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,106,331 packets a second crossed between machines in 939,637 bundles. A packet waited 4.77 ms on average, and 0 bundles were lost.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,197 | 50; 139 | 41; 129 | 21; 57 | 2.3; 2.4 | 162 from 23 s | 58; 157 | 42; 124 | 50; 139 |
| boot | 942 | 62; 162 | 55; 154 | 27; 67 | 2.3; 2.4 | 219 from 40 s | 62; 171 | 60; 148* | 62; 162 |
| move | 2,946 | 43; 131 | 35; 114 | 18; 51 | 2.4; 2.6 | 140 from 52 s | 43; 132 | 41; 112 | 43; 131 |
| rule | 180 | 57; 131 | 57; 131 | 23; 45 | 2.5; 2.9 | 152 from 9 s | 76; 152* | 27; 47* | 57; 131 |
| route | 56 | 74; 165* | 73; 152* | 24; 44* | 3.0; 3.7 | 165 from 38 s | 79; 165* | 22; 27* | 74; 165* |
| floating_ip | 41 | 59; 91* | 54; 85* | 43; 65* | 1.4; 1.4 | 91 from 16 s | 54; 66* | 54; 91* | 59; 91* |
| group | 32 | 43; 104* | 41; 104* | 20; 43* | 2.1; 2.4 | 104 from 26 s | 68; 89* | 34; 35* | 43; 104* |
| edit on most hosts | 142 | 75; 152 | 75; 152 | 27; 45 | 2.8; 3.4 | 165 from 38 s | 76; 152 | - | 75; 152 |
| edit on fewer hosts | 126 | 39; 104 | 37; 104 | 21; 43 | 1.9; 2.4 | 104 from 26 s | - | 27; 47* | 39; 104 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 9.17 ms, and 2.54 within the control plane),
a sync of the store's disk (0.477 ms), a packet on a relay's link (5.52 µs) and a host's wake-up (19.9 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 942 |
| the API server has it | 1.7 | 4.5 | 942 |
| it is parsed | 1.8 | 4.7 | 942 |
| its transaction leaves | 2.5 | 7.2 | 942 |
| the store answers | 11 | 18 | 942 |
| the caller has its answer | 13 | 21 | 942 |
| relays have it: half | 12 | 21 | 942 |
| relays have it: the last | 14 | 28 | 942 |
| relays have sent it: half | 12 | 25 | 942 |
| relays have sent it: the last | 14 | 32 | 942 |
| its own host applies it | 15 | 39 | 942 |
| gateways apply it: half | 15 | 26 | 942 |
| gateways apply it: the last | 20 | 51 | 942 |
| probes between VMs: half | 36 | 94 | 942 |
| probes between VMs: the last | 49 | 149 | 942 |
| probes by a gateway: half | 60 | 142 | 942 |
| probes by a gateway: the last | 60 | 142 | 942 |
| the read that shows ACTIVE leaves | 23 | 66 | 942 |
| ACTIVE is read | 30 | 76 | 942 |
| **in effect** | 62 | 162 | 942 |
| the limit | 27 | 67 | 942 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 3.2 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.7 | 1.1 |
| the store: disk and round trips | 8.9 | 14.5 |
| sending to its host | 4.3 | 6.9 |
| probes | 46 | 74.0 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 693, a probe between VMs in 246, ACTIVE in 3.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 14 | 25 | 2,946 |
| probes between VMs: half | 27 | 97 | 2,946 |
| probes between VMs: the last | 37 | 117 | 2,946 |
| probes by a gateway: half | 40 | 122 | 2,946 |
| probes by a gateway: the last | 41 | 123 | 2,946 |
| **in effect** | 43 | 131 | 2,946 |
| the limit | 18 | 51 | 2,946 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 27 | 61.4 |
| the other probes | 17 | 38.6 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1758, a probe between VMs in 1186, an API call in 2.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.5* | 41 |
| the API server has it | 1.7 | 4.1* | 41 |
| it is parsed | 1.8 | 4.2* | 41 |
| its transaction leaves | 2.3 | 4.8* | 41 |
| the store answers | 12 | 20* | 41 |
| the caller has its answer | 13 | 22* | 41 |
| relays have it: half | 12 | 21* | 41 |
| relays have it: the last | 13 | 25* | 41 |
| relays have sent it: half | 13 | 21* | 41 |
| relays have sent it: the last | 14 | 25* | 41 |
| gateways apply it: half | 14 | 27* | 41 |
| gateways apply it: the last | 21 | 43* | 41 |
| probes by a gateway: half | 43 | 60* | 41 |
| probes by a gateway: the last | 59 | 91* | 41 |
| **in effect** | 59 | 91* | 41 |
| the limit | 43 | 65* | 41 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.8 | 3.3 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.6 | 1.0 |
| the store: disk and round trips | 9.3 | 16.4 |
| sending to gateways | 9.9 | 17.4 |
| probes | 35 | 61.7 |

What came last: a probe by a gateway in 41.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7 | 142 |
| the API server has it | 1.8 | 4.2 | 142 |
| it is parsed | 2.0 | 4.3 | 142 |
| its transaction leaves | 2.7 | 4.6 | 142 |
| the store answers | 12 | 18 | 142 |
| the caller has its answer | 14 | 19 | 142 |
| relays have it: half | 13 | 23 | 142 |
| relays have it: the last | 14 | 27 | 142 |
| relays have sent it: half | 22 | 31 | 142 |
| relays have sent it: the last | 28 | 46 | 142 |
| gateways apply it: half | 27 | 77 | 142 |
| gateways apply it: the last | 36 | 91 | 142 |
| each machine's first host: half | 15 | 27 | 142 |
| hosts apply it: half | 23 | 37 | 142 |
| hosts apply it: 90% | 31 | 47 | 142 |
| hosts apply it: the last | 74 | 152 | 142 |
| machines finish: half | 32 | 54 | 142 |
| machines finish: 90% | 36 | 60 | 142 |
| machines finish: the last | 74 | 152 | 142 |
| probes between VMs: half | 32 | 51 | 142 |
| probes between VMs: the last | 48 | 113 | 142 |
| **in effect** | 75 | 152 | 142 |
| the limit | 27 | 45 | 142 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 2.6 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.7 | 1.0 |
| the store: disk and round trips | 9.3 | 12.8 |
| sending to 90% of the hosts | 20 | 27.5 |
| the long tail | 41 | 56.0 |

What came last: the last host in 123, a probe between VMs in 19.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.9 | 126 |
| the API server has it | 1.8 | 4.0 | 126 |
| it is parsed | 2.0 | 4.2 | 126 |
| its transaction leaves | 2.4 | 4.8 | 126 |
| the store answers | 11 | 22 | 126 |
| the caller has its answer | 13 | 24 | 126 |
| relays have it: half | 12 | 21 | 126 |
| relays have it: the last | 13 | 30 | 126 |
| relays have sent it: half | 13 | 21 | 126 |
| relays have sent it: the last | 14 | 31 | 126 |
| gateways apply it: half | 18 | 89 | 126 |
| gateways apply it: the last | 26 | 136 | 126 |
| each machine's first host: half | 13 | 23 | 126 |
| hosts apply it: half | 14 | 26 | 126 |
| hosts apply it: 90% | 17 | 33 | 126 |
| hosts apply it: the last | 31 | 89 | 126 |
| machines finish: half | 14 | 26 | 126 |
| machines finish: 90% | 17 | 33 | 126 |
| machines finish: the last | 31 | 89 | 126 |
| probes between VMs: half | 23 | 37 | 126 |
| probes between VMs: the last | 35 | 104 | 126 |
| **in effect** | 39 | 104 | 126 |
| the limit | 21 | 43 | 126 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 5.1 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.4 | 1.0 |
| the store: disk and round trips | 8.9 | 22.8 |
| sending to 90% of the hosts | 6.4 | 16.3 |
| the long tail | 21 | 54.5 |

What came last: a probe between VMs in 89, the last host in 37.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 13 | 23 | 11,451 |
| a write: outside the server | 2.7 | 8.6 | 11,451 |
| a write: receive | 0.1 | 0.2 | 11,451 |
| a write: queue | 0.4 | 1.8 | 11,451 |
| a write: store | 8.8 | 16 | 11,451 |
| a write: answer | 0.1 | 0.6 | 11,451 |
| a read | 6.1 | 14 | 942 |
| a read: outside the server | 2.2 | 7.4 | 942 |
| a read: receive | 0.1 | 0.2 | 942 |
| a read: store | 3.3 | 9.4 | 942 |
| a read: answer | 0.1 | 0.3 | 942 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.2 | 26 | 4,197 |
| the pause before the slowest probe | 7.4 | 27 | 4,197 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 942 |
| that, and the read before it | 5.8 | 13 | 942 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.7 | 2.6 | 4.2 | 11.3 | 3.6 | 0.6 | 73.0 |
| 16 with gateways | 3.8 | 3.3 | 6.4 | 15.2 | 5.5 | 0.0 | 65.8 |
| 114 with hosts | 10.6 | 4.9 | 10.4 | 12.4 | 3.8 | 0.0 | 57.9 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.08 | 27.4 | 148 | 13 |
| gateway | 8.97 | 46.4 | 479 | 27 |
| host | 142 | 31.8 | 74.6 | 66 |
| relay | 2.58 | 36.7 | 182 | 16.7 |
| store | 2.38 | 37.8 | 101 | 25 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 10 | 76 (4), 125 (4), 88 (2) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 10 | 32 (3), 88 (3), 125 (3), 76 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 7 | 125 (4), 46 (2), 76 (1) |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 6 | 32 (3), 76 (1), 88 (1), 139 (1) |
| boot, ended by a probe by a gateway: waiting for others, on sound machines | 4 | |
| move, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 76 (1) |
| route, ended by the last host: a slower machine: its cores were stolen | 1 | 88 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 1 | 88 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 88: 37 hosts | 18; 81; 149 | 0 | 0; 0 | 0 of 9 | 1.8 | 2.70; 4.66 | 2.5 | 1.00 | 12 | 99.8772% | 14,015; 6,474; 4.96 |
| 32: 34 hosts | 9.5; 67; 98 | 0 | 0; 0 | 0 of 9 | 1.9 | 2.15; 4.62 | 2.9 | 1.00 | 12 | 99.9822% | 11,413; 5,476; 4.63 |
| 125: 37 hosts | 17; 65; 148 | 0 | 0; 0 | 0 of 9 | 1.7 | 2.38; 4.10 | 3.1 | 1.00 | 14 | 99.9149% | 13,780; 6,142; 5.09 |
| 76: 37 hosts | 12; 61; 94 | 0 | 0; 0 | 0 of 9 | 1.8 | 1.83; 4.23 | 3.3 | 1.00 | 10 | 99.9781% | 11,579; 6,329; 4.74 |
| 124: 37 hosts | 9.8; 38; 52 | 0 | 0; 0 | 0 of 9 | 3.4 | 0.01; 0.05 | 4.4 | 1.00 | 1.3 | 99.9411% | 15,112; 7,055; 4.79 |
| 35: 34 hosts | 14; 37; 62 | 0 | 0; 0 | 0 of 9 | 2.5 | 2.57; 3.17 | 3.0 | 1.00 | 7.9 | 99.9862% | 11,330; 5,678; 4.37 |
| 139: 37 hosts | 12; 36; 55 | 0 | 0; 0 | 0 of 9 | 2.4 | 2.08; 3.44 | 3.6 | 1.00 | 6.7 | 99.9705% | 10,793; 6,394; 4.34 |
| 54: 1 gateways | 5.6; 36; 62 | 0 | 0; 0 | 0 of 9 | 2.1 | 2.42; 3.33 | 1.7 | 1.00 | 0.0 | 100% | 3,875; 1,731; 4.78 |
| 46: 1 gateways | 13; 35; 61 | 0 | 0; 0 | 0 of 9 | 1.6 | 1.99; 2.71 | 2.3 | 1.00 | 0.0 | 100% | 30,479; 7,840; 5.85 |
| 45: 36 hosts | 9.0; 32; 52 | 0 | 0; 0 | 0 of 9 | 1.5 | 1.37; 2.73 | 3.5 | 1.00 | 4.7 | 99.9485% | 11,478; 6,448; 4.38 |
| 138: 37 hosts | 7.5; 29; 59 | 0 | 0; 0 | 0 of 9 | 3.5 | 0.77; 2.44 | 4.0 | 1.00 | 4.4 | 99.9394% | 14,684; 6,988; 4.88 |
| 84: 37 hosts | 8.7; 26; 43 | 0 | 0; 0 | 0 of 9 | 1.3 | 1.42; 2.10 | 3.6 | 1.00 | 4.0 | 99.9787% | 10,735; 6,564; 4.11 |

Only the twelve worst machines are kept here.
